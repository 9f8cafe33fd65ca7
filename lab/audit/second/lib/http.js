import { jsonLines, now, sleep } from "./util.js";

/** An HTTP caller with one token, which goes round the nodes as docs/reference/http.md tells it to. */
export class Caller {
  #turn = 0;
  #numbers = new Map();

  constructor(urls, token, writer = "office") {
    Object.assign(this, { urls, token, writer });
  }

  /** One attempt. The status is 0 if no answer came. */
  async once(path, body, { url, timeoutMs = 15_000 } = {}) {
    const began = now();
    try {
      const response = await fetch((url ?? this.urls[this.#turn++ % this.urls.length]) + path, {
        method: body === undefined ? "GET" : "POST",
        headers: { authorization: `Bearer ${this.token}` },
        body: body === undefined || body instanceof Uint8Array ? body : JSON.stringify(body),
        signal: AbortSignal.timeout(timeoutMs),
      });
      const bytes = Buffer.from(await response.arrayBuffer());
      const isJson = /[/+]json/.test(response.headers.get("content-type") ?? "");
      const cursor = response.headers.get("shapeshift-cursor");
      const json = isJson ? JSON.parse(bytes) : undefined;
      return { began, status: response.status, bytes, json, cursor };
    } catch (error) {
      return { began, status: 0, json: { detail: String(error) } };
    }
  }

  /** Repeats the request through every delay, for up to three minutes. */
  async call(path, body, options) {
    const deadline = now() + 180_000;
    for (;;) {
      const answer = await this.once(path, body, options);
      if (![0, 429, 503].includes(answer.status)) return answer;
      if (now() > deadline) throw new Error(`no answer to ${path}: ${answer.json?.detail}`);
      await sleep(100);
    }
  }

  /** Like call, but returns the body of a success, and throws on anything else. */
  async ok(path, body) {
    const answer = await this.call(path, body);
    if (answer.status !== 200) throw new Error(`${path}: ${answer.status} ${answer.bytes}`);
    return answer.json ?? jsonLines(answer.bytes.toString());
  }

  /** Numbers and sends edits, each of which is `{ops, seen}`. Returns their verdicts. */
  async write(space, version, edits, options) {
    const first = this.#numbers.get(space) ?? 1;
    this.#numbers.set(space, first + edits.length);
    const numbered = edits.map((edit, i) => ({ seq: first + i, ...edit }));
    const body = { version, writer: this.writer, edits: numbered };
    const answer = await this.call(`/v1/spaces/${space}/edits`, body, options);
    if (answer.status !== 200) throw new Error(`edits: ${answer.status} ${answer.bytes}`);
    return answer.json.verdicts;
  }

  /** Sends one edit, and returns its verdict. */
  async edit(space, version, ...ops) {
    return (await this.write(space, version, [{ ops }]))[0];
  }

  /** Every item of a paged answer. `key` names the list in each page. */
  async all(path, key) {
    const items = [];
    for (let after = ""; ;) {
      const page = await this.ok(path + after);
      items.push(...page[key]);
      if (!page.next) return items;
      after = `${path.includes("?") ? "&" : "?"}after=${encodeURIComponent(page.next)}`;
    }
  }
}
