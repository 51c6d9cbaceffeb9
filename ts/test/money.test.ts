import assert from "node:assert/strict";
import { test } from "node:test";
import { decimal, formatMoney, formatPrice, parseAmount, parseAsset } from "../example/money.js";

test("amounts are read as people write them", () => {
  const cents = {
    "12.50": 1250n,
    "12.5": 1250n,
    "12,50": 1250n,
    "1,000.00": 100000n,
    "1 000": 100000n,
    "5 ": 500n,
    ".07": 7n,
    "1\u202f000,5": 100050n,
    "1.234,56": 123456n,
  };
  for (const [text, amount] of Object.entries(cents)) assert.equal(parseAmount(text, "USD"), amount, text);
  assert.equal(parseAmount("１,２５０", "JPY"), 1250n);
  assert.equal(parseAmount("18446744073709551615", "points"), 2n ** 64n - 1n);
});

test("an amount that is unclear, or that no note can hold, is refused", () => {
  const texts = ["", ".", "0", "0.00", "-5", "1e3", "1.000", "0,500", "12,3456", "1,00,0", "1 2", "$5", "184467440737095516.16"];
  for (const text of texts) assert.throws(() => parseAmount(text, "USD"), Error, text);
  for (const text of ["1,000", "12,500", "1,005"]) assert.throws(() => parseAmount(text, "USD"), /two ways/, text);
  assert.throws(() => parseAmount("1,250", "KWD"), /two ways/);
  assert.throws(() => parseAmount("1.5", "points"), /no decimals/);
});

test("a sign before three digits is never guessed, and every amount can be written without one", () => {
  for (const text of ["1.500", "1,500", "1'500", "１．５００", "999.999"]) assert.throws(() => parseAmount(text, "KWD"), /two ways/, text);
  assert.throws(() => parseAmount("1.255", "KWD"), /Write 1255 or 1\.2550\./);
  assert.throws(() => parseAmount("1.2551", "KWD"), /3 decimals/);
  assert.equal(parseAmount("1,2550", "KWD"), 1255n);
  for (const asset of ["JPY", "USD", "KWD", "CLF"]) {
    for (const amount of [1n, 500n, 1000n, 1250n, 1255n, 12550n, 100000n, 999999n, 1000500n]) {
      assert.equal(parseAmount(decimal(amount, asset), asset), amount, `${amount} ${asset}`);
    }
  }
});

test("one number has one sign between its thousands", () => {
  const fils = { "1 000,500": 1000500n, "12 345,678": 12345678n, "1’000,250": 1000250n, "1.000,500": 1000500n, "0,500": 500n };
  for (const [text, amount] of Object.entries(fils)) assert.equal(parseAmount(text, "KWD"), amount, text);
  assert.equal(parseAmount("1,000,500", "KWD"), 1000500000n);
  for (const asset of ["USD", "JPY"]) assert.throws(() => parseAmount("1 000,500", asset), /decimals/);
  for (const text of ["1,000 500", "1 000'500", "1,000 000.5", "1.000 000,5", "1'500", "10²", "①", "1½", "1․5"]) {
    assert.throws(() => parseAmount(text, "KWD"), Error, text);
  }
});

test("amounts are shown exactly", () => {
  assert.equal(formatMoney(1250n, "USD"), "12.50 USD");
  assert.equal(formatMoney(5n, "USD"), "0.05 USD");
  assert.equal(formatMoney(2n ** 64n, "USD"), "184,467,440,737,095,516.16 USD");
  assert.equal(formatMoney(1250n, "JPY"), "1,250 JPY");
  assert.equal(formatMoney(1250n, "usd"), "1,250 smallest units of usd");
});

test("an asset's case does not begin a second balance", () => {
  assert.equal(parseAsset(" usd", []), "USD");
  assert.equal(parseAsset("usd", ["USD", "usd"]), "usd");
  assert.equal(parseAsset("POINTS", ["points"]), "points");
});

test("a price is that of one whole unit, and says if it is not exact", () => {
  const price = (give: bigint, asset: string, want: bigint, other: string) => formatPrice({ give, asset, want, for: other });
  assert.equal(price(80000n, "EUR", 86480n, "USD"), "1 EUR = 1.0810 USD");
  assert.equal(price(300n, "USD", 100n, "EUR"), "1 USD = about 0.333333 EUR");
  assert.equal(price(100n, "USD", 150n, "JPY"), "1 USD = 150 JPY");
  assert.equal(price(15000n, "JPY", 1n, "USD"), "1 JPY = about 0.000000666666 USD");
  assert.equal(price(2n, "points", 5n, "USD"), "1 smallest unit of points = 0.025 USD");
  assert.equal(price(1n, "JPY", 2n ** 64n - 1n, "USD"), "1 JPY = 184467440737095516.15 USD");
});
