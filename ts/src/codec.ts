// The basic types of docs/internals/encoding.md. A codec lists its fields once, for both directions.
import { check } from "./errors.js";

export interface Codec<T> {
  write(out: Output, value: T): void;
  read(input: Input): T;
}

/** The type of a codec's values. */
export type Of<C> = C extends Codec<infer T> ? T : never;

class Output {
  buffer = new Uint8Array(256);
  length = 0;

  put(bytes: ArrayLike<number>): void {
    if (this.length + bytes.length > this.buffer.length) {
      const grown = new Uint8Array(2 * (this.length + bytes.length));
      grown.set(this.buffer);
      this.buffer = grown;
    }
    this.buffer.set(bytes, this.length);
    this.length += bytes.length;
  }
}

class Input {
  at = 0;
  constructor(private readonly data: Uint8Array) {}

  /** Returns a copy, so that a stored field does not drag its whole frame along. */
  take(count: number): Uint8Array {
    check(this.at + count <= this.data.length, "malformed", "input ends early");
    return new Uint8Array(this.data.subarray(this.at, (this.at += count)));
  }

  get left(): number {
    return this.data.length - this.at;
  }

  byte(): number {
    const byte = this.data[this.at++];
    check(byte !== undefined, "malformed", "input ends early");
    return byte;
  }
}

export function encode<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const out = new Output();
  codec.write(out, value);
  return out.buffer.slice(0, out.length);
}

export function decode<T>(codec: Codec<T>, data: Uint8Array): T {
  const input = new Input(data);
  const value = codec.read(input);
  check(input.left === 0, "malformed", "bytes follow the end");
  return value;
}

/** A codec for values that are kept in another shape than they travel in. */
export function mapped<A, B>(codec: Codec<A>, from: (a: A) => B, to: (b: B) => A): Codec<B> {
  return { write: (out, value) => codec.write(out, to(value)), read: (input) => from(codec.read(input)) };
}

/** A codec that reads only values for which a rule holds. */
export function where<T>(codec: Codec<T>, holds: (value: T) => boolean): Codec<T> {
  const checked = (value: T) => {
    check(holds(value), "malformed", "a value breaks a rule of its kind");
    return value;
  };
  return mapped(codec, checked, (value) => value);
}

function uint(limit: bigint): Codec<bigint> {
  const within = (value: bigint) => {
    if (value < 0n || value > limit) check(false, "malformed", `${value} is not from 0 to ${limit}`);
    return value;
  };
  return {
    write(out, value) {
      const digits = [];
      for (within(value); value >= 0x80n; value >>= 7n) digits.push(Number(value & 0x7fn) | 0x80);
      out.put([...digits, Number(value)]);
    },
    read(input) {
      for (let value = 0n, shift = 0n; ; shift += 7n) {
        const byte = input.byte();
        check(shift < 64n && (byte > 0 || shift === 0n), "malformed", "a number is not in its shortest form");
        value |= BigInt(byte & 0x7f) << shift;
        if (byte < 0x80) return within(value);
      }
    },
  };
}

const upTo = (limit: number) => mapped(uint(BigInt(limit)), Number, BigInt);

export const maxU64 = 2n ** 64n - 1n;
export const u64 = uint(maxU64);
export const u32 = upTo(2 ** 32 - 1);
export const u16 = upTo(2 ** 16 - 1);
export const u8 = upTo(255);
export const bool = mapped(upTo(1), Boolean, Number);

export function fixed(size: number): Codec<Uint8Array> {
  return {
    write(out, value) {
      check(value.length === size, "malformed", "a field has the wrong length");
      out.put(value);
    },
    read: (input) => input.take(size),
  };
}

export function bytes(limit: number): Codec<Uint8Array> {
  const length = upTo(limit);
  return {
    write(out, value) {
      length.write(out, value.length);
      out.put(value);
    },
    read: (input) => input.take(length.read(input)),
  };
}

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
export const fromText = (value: string): Uint8Array => encoder.encode(value);
/** Bytes that are not UTF-8 become U+FFFD. */
export const toText = (value: Uint8Array): string => decoder.decode(value);

/** Drops the part of a letter in which a cut has ended a text. Bytes that were no text stay as they are. */
export function wholeLetters(cut: Uint8Array): Uint8Array {
  try {
    return fromText(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(cut, { stream: true }));
  } catch {
    return cut;
  }
}

/** Returns at most so many bytes of a text, and cuts no letter. */
export const clip = (value: Uint8Array, limit: number): Uint8Array => (value.length > limit ? wholeLetters(value.slice(0, limit)) : value);

export const text = (limit: number) => mapped(bytes(limit), toText, fromText);

export function list<T>(item: Codec<T>, limit: number): Codec<T[]> {
  const count = upTo(limit);
  return {
    write(out, values) {
      count.write(out, values.length);
      for (const value of values) item.write(out, value);
    },
    read: (input) => Array.from({ length: count.read(input) }, () => item.read(input)),
  };
}

export function option<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    write(out, value) {
      bool.write(out, value !== undefined);
      if (value !== undefined) codec.write(out, value);
    },
    read: (input) => (bool.read(input) ? codec.read(input) : undefined),
  };
}

/** Takes all the bytes that are left. */
export const rest: Codec<Uint8Array> = { write: (out, value) => out.put(value), read: (input) => input.take(input.left) };

/** A last field that is either there or left out, with no flag. */
export function trailing<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    write(out, value) {
      if (value !== undefined) codec.write(out, value);
    },
    read: (input) => (input.left === 0 ? undefined : codec.read(input)),
  };
}

/** Fields travel in the order in which they are listed. */
export function struct<T extends object>(fields: { [K in keyof T]: Codec<T[K]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    write(out, value) {
      for (const name of names) fields[name].write(out, value[name]);
    },
    read: (input) => Object.fromEntries(names.map((name) => [name, fields[name].read(input)])) as T,
  };
}

type Tagged<T> = { [K in keyof T]: { type: K } & T[K] }[keyof T];

/** Members are tagged 1, 2, … in the order in which they are listed, and told apart by `type`. */
export function union<T>(members: { [K in keyof T]: Codec<T[K]> }): Codec<Tagged<T>> {
  const types = Object.keys(members) as (keyof T)[];
  return {
    write(out, value) {
      u8.write(out, types.indexOf(value.type) + 1);
      members[value.type].write(out, value);
    },
    read(input) {
      const type = types[u8.read(input) - 1];
      check(type !== undefined, "malformed", "unknown message type");
      return { type, ...members[type].read(input) };
    },
  };
}
