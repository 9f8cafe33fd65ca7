// What the device's requests to the HTTP API share.

import type { Fetch } from "./polling.js";

export interface Caller {
  urls: readonly string[];
  fetch?: Fetch;
  version: number;
  /** That of the device's data, or 0. */
  cluster: number;
  token(): Promise<string>;
}

export const urlOf = (node: string) => node.replace(/^ws/i, "http").replace(/\/$/, "");

/** A URL cannot hold the ids "." and ".." as they are. The server ignores the byte in front. */
export const pathOf = (record: readonly string[]) =>
  `/v1/spaces/${record.map((part) => encodeURIComponent(part).replace(/^\.\.?$/, "%FF$&")).join("/")}`;

/** An answer from another cluster counts as none. */
export async function read(response: Response, cluster: number) {
  const [{ status, headers }, text] = [response, await response.text()];
  if (cluster && +(headers.get("Shapeshift-Cluster") ?? cluster) !== cluster) return;
  try {
    return { status, type: headers.get("Content-Type"), json: JSON.parse(text) };
  } catch {
    return { status };
  }
}
