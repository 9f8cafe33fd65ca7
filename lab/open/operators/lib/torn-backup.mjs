// A backup of two shards, with some work between their copies. The proxy only delays one request, as a large shard would. Written by a model.
import http from "node:http";
import { CONTROL, freePort, sure } from "./world.mjs";

/** With CONTROL=1 the work is done just after the backup. */
export async function tornBackup(c, to, work) {
  let working, copied;
  const port = await freePort(),
    firstIsCopied = new Promise((r) => (copied = r));
  http
    .createServer(async (request, response) => {
      if (request.url.endsWith("/backup/1") && !CONTROL)
        await (working ??= firstIsCopied.then(work));
      if (request.url.endsWith("/backup/0")) response.on("finish", copied);
      request.pipe(
        http.request(
          {
            host: "127.0.0.1",
            port: c.ports[0],
            method: request.method,
            path: request.url,
            headers: request.headers,
          },
          (answer) => answer.pipe(response.writeHead(answer.statusCode, answer.headers)),
        ),
      );
    })
    .listen(port, "127.0.0.1");
  await sure(c.cli("backup", to, "--url", `http://127.0.0.1:${port}`));
  await (working ?? work());
}
