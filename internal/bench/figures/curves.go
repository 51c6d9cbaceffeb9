package figures

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"math"
	"slices"
)

//go:embed curves.svg.tmpl
var curvesText string

// A Load is one run's notes a second.
type Load struct{ Offered, Saved float64 }

// A Curve is one kind of traffic, run at several rates.
type Curve struct {
	Name  string
	Loads []Load
}

// PlotCurves draws notes saved against notes offered, as SVG. Both scales are logarithmic,
// so that traffics of very different cost fit together. It sorts each curve's loads.
func PlotCurves(w io.Writer, curves []Curve) error {
	const lowest, highest = 5e3, 2e6
	place := func(rate, from, to float64) float64 {
		share := math.Log(min(max(rate, lowest), highest)/lowest) / math.Log(highest/lowest)
		return math.Round(from + (to-from)*share)
	}
	colours := []string{"#1f6fb4", "#c8401e", "#2a8a3e", "#8a4fb0", "#a07800", "#555"}
	plot, err := template.New("curves").Funcs(template.FuncMap{
		"x":         func(rate float64) float64 { return place(rate, plotLeft, plotRight) },
		"y":         func(rate float64) float64 { return place(rate, plotBottom, plotTop) },
		"colour":    func(i int) string { return colours[i%len(colours)] },
		"row":       func(i int) int { return int(plotTop) + 14 + 16*i },
		"thousands": func(rate float64) float64 { return rate / 1000 },
	}).Parse(curvesText)
	if err != nil {
		return err
	}
	for _, curve := range curves {
		slices.SortFunc(curve.Loads, func(a, b Load) int { return cmp.Compare(a.Offered, b.Offered) })
	}
	return plot.Execute(w, map[string]any{"Curves": curves, "Levels": []float64{5e3, 1e4, 2e4, 5e4, 1e5, 2e5, 5e5, 1e6, 2e6}})
}
