import { sign, type KeyLike } from "node:crypto";

/** Signs a token as an identity provider would, from docs/http.md alone. */
export function signToken(key: KeyLike, claims: object): string {
  const part = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const text = `${part({ alg: "EdDSA", typ: "JWT" })}.${part(claims)}`;
  return `${text}.${sign(null, Buffer.from(text), key).toString("base64url")}`;
}
