// Amounts as people write them. A note counts an asset's smallest unit, so 1250 USD in a note is 12.50 USD here.
import { code } from "currency-codes";

let signedDecimals = new Map<string, number>();

/** Takes the decimals in the treasury's signed directory. */
export function useDecimals(decimals: Map<string, number>): void {
  signedDecimals = decimals;
}

/** For an asset that the directory lacks, ISO 4217 says. Browsers' own tables differ from it, and from each other. */
function knownDecimals(asset: string): number | undefined {
  const currency = code(asset);
  return signedDecimals.get(asset) ?? (currency?.code === asset ? currency.digits : undefined);
}

const decimalsOf = (asset: string) => knownDecimals(asset) ?? 0;

/** Names what `decimal` counts. If an asset's decimals are unknown, its bare name could pass off 1.250 as 1,250. */
export const unitOf = (asset: string): string => (asset && knownDecimals(asset) === undefined ? `smallest units of ${asset}` : asset);

const digitsOf = (amount: bigint, asset: string) => withDecimals(amount, decimalsOf(asset));

function withDecimals(amount: bigint, decimals: number): string {
  const digits = amount.toString().padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

/** To some this sign sets off the thousands, and to others three decimals. */
const twoWays = /^(?<before>[1-9]\d{0,2})[.,'](?<after>\d{3})$/;

/** Drops or adds a last zero where three decimals could be taken for thousands. */
const unmistakable = (number: string) =>
  !twoWays.test(number) ? number : number.endsWith("0") ? number.replace(/\.?0+$/, "") : `${number}0`;

/** Writes an amount as the form takes it, with no separators between thousands, as in 1250.00. */
export const decimal = (amount: bigint, asset: string): string => unmistakable(digitsOf(amount, asset));

export function formatMoney(amount: bigint, asset: string): string {
  return `${digitsOf(amount, asset).replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en"))} ${unitOf(asset)}`;
}

/** Reads an asset's name. One that differs from a known one only in case is taken for that one. */
export function parseAsset(text: string, held: string[]): string {
  const name = text.trim();
  const known = [...held, ...signedDecimals.keys()];
  if (known.includes(name)) return name;
  return known.find((asset) => asset.toUpperCase() === name.toUpperCase()) ?? code(name)?.code ?? name;
}

/** The ways to write a number. Each has one decimal mark, and one other sign between all its thousands. */
const withPoint = /^(?<whole>\d*|[1-9]\d{0,2}([, '])\d{3}(?:\2\d{3})*)(?:\.(?<fraction>\d*))?$/;
const withComma = /^(?<whole>\d+|[1-9]\d{0,2}([. '])\d{3}(?:\2\d{3})*),(?<fraction>\d+)$/;

/** Replaces only what keyboards and other programs put for the same sign. Unicode's own table would turn 10² into 102. */
function inASCII(text: string): string {
  return text
    .replace(/[\uff01-\uff5e\u3000\u00a0\u2009\u202f]/g, (sign) => sign.normalize("NFKC"))
    .replaceAll("’", "'")
    .trim();
}

/** Reads 12.50, 12,50, 1,000 or 1 000.5, and returns smallest units. It refuses what two people would read differently. */
export function parseAmount(text: string, asset: string): bigint {
  const decimals = decimalsOf(asset);
  const plain = inASCII(text);
  const example = decimal(1250n, asset);
  const { whole, fraction = "" } = (withPoint.exec(plain) ?? withComma.exec(plain))?.groups ?? {};
  if (whole === undefined || !/\d/.test(plain)) throw new Error(`Write the amount as a number, such as ${example}.`);
  const { before, after } = twoWays.exec(plain)?.groups ?? {};
  if (decimals >= 3 && after) {
    throw new Error(`That amount can be read in two ways. Write ${before}${after} or ${unmistakable(`${before}.${after}`)}.`);
  }
  if (decimals > 0 && after && plain.includes(",")) {
    throw new Error(`That amount can be read in two ways. Write ${before}${after}, or at most ${decimals} decimals, as in ${example}.`);
  }
  const significant = decimals >= 3 ? fraction.replace(/0+$/, "") : fraction;
  if (significant.length > decimals) throw new Error(`${asset} has ${decimals || "no"} decimals. Write it like ${example}.`);
  const amount = BigInt(whole.replace(/\D/g, "") + significant.padEnd(decimals, "0"));
  if (amount === 0n) throw new Error("The amount must be more than 0.");
  if (amount >= 2n ** 64n) throw new Error("The amount is more than one payment can hold.");
  return amount;
}

/** Says what one whole unit of an offer's asset costs, to at least six digits. It says "about" if that is not exact. */
export function formatPrice({ asset, give, want, for: other }: { asset: string; give: bigint; for: string; want: bigint }): string {
  const cost = want * 10n ** BigInt(decimalsOf(asset));
  let more = 0; // decimals, beyond the other asset's own
  const scaled = () => cost * 10n ** BigInt(more);
  while (scaled() % give > 0n && scaled() / give < 100_000n) more++;
  const number = unmistakable(withDecimals(scaled() / give, decimalsOf(other) + more));
  const one = unitOf(asset) === asset ? asset : `smallest unit of ${asset}`;
  return `1 ${one} = ${scaled() % give > 0n ? "about " : ""}${number} ${unitOf(other)}`;
}
