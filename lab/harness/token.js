import { sign } from "node:crypto";

/**
 * Signs a token as an identity provider would, from docs/reference/http.md alone.
 * @param {import("node:crypto").KeyLike} key
 * @param {object} claims
 */
export function signToken(key, claims) {
  const text = [{ alg: "EdDSA", typ: "JWT" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${text}.${sign(null, Buffer.from(text), key).toString("base64url")}`;
}
