// Access tokens, as docs/internals/encoding.md has them.
import { equalBytes } from "@noble/curves/utils.js";
import { base64urlnopad } from "@scure/base";
import { decode, encode, fixed, option, struct, u32, u64, u8, type Codec, type Of } from "./codec.js";
import { check, rejectAs } from "./errors.js";
import { Address, Signature, zeroHash } from "./format.js";
import { formatAddress, verifySignature } from "./keys.js";
import type { Network } from "./network.js";

const DelegationGrant = struct({ operator: u8, issuer: Address, rate: u32, expires: u64 });
const Delegation = struct({ grant: DelegationGrant, signature: Signature });
const Limits = struct({ expires: u64, holder: Address, delegation: option(Delegation) });
const ID = fixed(16);

/** Begins a token that has limits, where a plain one has its operator's number. */
const limitedMark = 127;

interface Grant {
  operator: number;
  id: Uint8Array;
  rate: number;
  limits?: Of<typeof Limits> | undefined;
}

export const Grant: Codec<Grant> = {
  write(out, { limits, operator, id, rate }) {
    if (limits) {
      u8.write(out, limitedMark);
      Limits.write(out, limits);
    }
    u8.write(out, operator);
    ID.write(out, id);
    u32.write(out, rate);
  },
  read(input) {
    const first = u8.read(input);
    const limits = first === limitedMark ? Limits.read(input) : undefined;
    const empty = limits && limits.expires === 0n && !limits.delegation && equalBytes(limits.holder, zeroHash);
    check(!empty, "malformed", "a token is not in its shortest form");
    return { limits, operator: limits ? u8.read(input) : first, id: ID.read(input), rate: u32.read(input) };
  },
};

export const Token = struct({ grant: Grant, signature: Signature });
export type Token = Of<typeof Token>;

/** Returns the address whose key a connection must show, if the token is bound to one. */
export function holderOf({ grant: { limits } }: Token): string | undefined {
  return limits && !equalBytes(limits.holder, zeroHash) ? formatAddress(limits.holder) : undefined;
}

/** Returns when the token expires, in Unix milliseconds, if it does. */
export function expiryOf({ grant: { limits } }: Token): number | undefined {
  return limits?.expires ? Number(limits.expires) * 1000 : undefined;
}

/** Reads a token, and checks that one of the operators issued it, or let its issuer do so. It may have expired. */
export function parseToken(network: Network, line: string): Token {
  const digits = /^nrtoken1\.(.*)$/.exec(line.trim())?.[1] ?? "";
  const token = rejectAs("malformed", 'not an access token: one is a single line that starts with "nrtoken1."', () =>
    decode(Token, base64urlnopad.decode(digits)),
  );
  check(isIssued(network, token), "wrong_network", "the access token was not issued by an operator of this network");
  return token;
}

function isIssued(network: Network, token: Token): boolean {
  const { operator, id, rate, limits } = token.grant;
  const digest = network.digest("token", encode(Grant, token.grant));
  if (!limits?.delegation) return signedByOperator(network, operator, digest, token.signature);

  const { grant: terms, signature } = limits.delegation;
  const keepsTerms = operator === terms.operator && rate <= terms.rate && limits.expires > 0n && limits.expires <= terms.expires;
  const ownID = holderOf(token) !== undefined && equalBytes(id, network.digest("token id", terms.issuer, limits.holder).subarray(0, 16));
  const delegated = signedByOperator(network, operator, network.digest("delegation", encode(DelegationGrant, terms)), signature);
  return keepsTerms && ownID && delegated && verifySignature(terms.issuer, digest, token.signature);
}

function signedByOperator(network: Network, operator: number, digest: Uint8Array, signature: Uint8Array): boolean {
  const key = network.operators[operator]?.key;
  return key !== undefined && verifySignature(key, digest, signature);
}
