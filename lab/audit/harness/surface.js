// The command line and the HTTP API, as any user reaches them.
import { execFile } from "node:child_process";
import { findProduct, ROOT } from "../../harness/product.js";
import { signToken } from "../../harness/token.js";

const REQUEST_MS = 15_000;

export const inRepository = (path) => ROOT + path;
export const binary = findProduct().server;

/** Runs a command. Failure is an answer like any other. */
export function cli(args, env = {}) {
  const options = { env: { ...process.env, ...env }, maxBuffer: Infinity };
  return new Promise((resolve) => {
    execFile(binary, args.map(String), options, (error, stdout, stderr) =>
      resolve({ ok: !error, stdout, stderr }),
    );
  });
}

export async function mustRun(args, env) {
  const { ok, stdout, stderr } = await cli(args, env);
  if (!ok) throw new Error(`shapeshift ${args.join(" ")}: ${stderr}`);
  return stdout;
}

/** GETs, or POSTs `body`, which goes as it is if it is text or bytes. No answer is status 0. */
export async function call(url, { body, token, timeout = REQUEST_MS, method, headers } = {}) {
  try {
    const response = await fetch(url, {
      method: method ?? (body === undefined ? "GET" : "POST"),
      body: typeof body === "string" || Buffer.isBuffer(body) ? body : JSON.stringify(body),
      headers: { ...headers, ...(token && { authorization: `Bearer ${token}` }) },
      signal: AbortSignal.timeout(timeout),
    });
    const text = await response.text();
    const isJson = /[/+]json/.test(response.headers.get("content-type"));
    return {
      status: response.status,
      headers: response.headers,
      body: isJson ? JSON.parse(text) : text,
    };
  } catch (error) {
    return { status: 0, body: String(error) };
  }
}

/** Signs a token that lasts so many seconds. */
export const mint = (key, claims, seconds = 3600) =>
  signToken(key, { exp: Math.ceil(Date.now() / 1000) + seconds, ...claims });
