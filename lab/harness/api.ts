// Calls to the HTTP API that outlast the failure of a node.

import { Agent, request, type IncomingHttpHeaders } from "node:http";
import { text } from "node:stream/consumers";
import { until } from "./wait.ts";

export interface Answer {
  status: number;
  headers: IncomingHttpHeaders;
  body: any;
}

const agent = new Agent({ keepAlive: true });

/** Sends one request, as a POST if it has a body. Returns undefined if no whole answer came. */
export function send(
  url: string,
  token = "",
  body?: unknown,
  timeout = 30_000,
): Promise<Answer | undefined> {
  return new Promise((resolve) => {
    const method = body === undefined ? "GET" : "POST";
    const headers = { authorization: `Bearer ${token}` };
    const outgoing = request(url, { agent, method, headers, timeout }, (incoming) => {
      const { statusCode, headers } = incoming;
      const isJson = /[/+]json/.test(headers["content-type"] ?? ""); // which a stream of lines is not
      text(incoming).then(
        (body) => resolve({ status: statusCode!, headers, body: isJson ? JSON.parse(body) : body }),
        () => resolve(undefined),
      );
    });
    outgoing.on("timeout", () => outgoing.destroy()).on("error", () => resolve(undefined));
    outgoing.end(JSON.stringify(body));
  });
}

export class Api {
  private node = 0;

  constructor(
    private readonly urls: readonly string[],
    private readonly token: string,
  ) {}

  /** Repeats a request, on one node after another, until it has a definite answer. */
  call(path: string, body?: unknown): Promise<Answer> {
    return until(`an answer to ${path}`, async () => {
      const answer = await send(this.urls[this.node] + path, this.token, body);
      if (answer && answer.status !== 429 && answer.status !== 503) return answer;
      this.node = (this.node + 1) % this.urls.length;
    });
  }

  /** Is like `call`, but throws unless the request succeeds. */
  async must(path: string, body?: unknown): Promise<Answer> {
    return succeeded(path, await this.call(path, body));
  }

  /** Reads every page of a list. `path` must have a query. The cursor is that of the first page. */
  async list<T>(path: string, key: string): Promise<{ items: T[]; cursor: string }> {
    let page = await this.must(path);
    const cursor = String(page.headers["shapeshift-cursor"]);
    const items: T[] = page.body[key];
    while (page.body.next) {
      page = await this.must(`${path}&after=${encodeURIComponent(page.body.next)}`);
      items.push(...page.body[key]);
    }
    return { items, cursor };
  }
}

export function succeeded(path: string, answer: Answer): Answer {
  if (answer.status === 200) return answer;
  throw new Error(`${path} answered ${answer.status}: ${JSON.stringify(answer.body)}`);
}
