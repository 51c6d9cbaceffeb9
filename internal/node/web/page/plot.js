// A plot of the last minute, in SVG.

export const SPAN = 60_000;
const GAP = 5_000; // between two samples that no line joins
const LEFT = 40, TOP = 8, BOTTOM = 20, RIGHT = 4;
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}

// ceiling returns a round number, not below value, whose half is round too.
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

// stretches splits the samples wherever a field has no value, or time is missing.
function stretches(samples, field) {
  const all = [];
  samples.forEach((sample, i) => {
    if (sample[field] === null) return;
    const before = samples[i - 1];
    if (!before || before[field] === null || sample.at - before.at > GAP) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}

// plot draws some fields of the samples. Each is keyed by the class that colours it.
export function plot(svg, samples, fields) {
  const { width, height } = svg.getBoundingClientRect();
  const top = ceiling(Math.max(1, ...samples.flatMap((s) => Object.values(fields).map((field) => s[field]))));
  const x = (age) => LEFT + (1 - age / SPAN) * (width - LEFT - RIGHT);
  const y = (value) => TOP + (1 - value / top) * (height - TOP - BOTTOM);
  const shapes = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: x(SPAN), x2: x(0), y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, short.format(value)),
  ]);
  for (const [age, anchor] of [[SPAN, "start"], [SPAN / 2, "middle"], [0, "end"]]) {
    shapes.push(shape("text", { x: x(age), y: height - 3, "text-anchor": anchor }, age ? `${age / 1000} s ago` : "now"));
  }
  for (const [tone, field] of Object.entries(fields)) {
    for (const stretch of stretches(samples, field)) {
      const points = stretch.map((s) => [x(samples.at(-1).at - s.at), y(s[field])]);
      shapes.push(
        shape("polygon", { class: tone, points: [[points[0][0], y(0)], ...points, [points.at(-1)[0], y(0)]].join(" ") }),
        shape("polyline", { class: tone, points: [points[0], ...points].join(" ") }), // a lone sample is a dot
      );
    }
  }
  svg.replaceChildren(...shapes);
}
