// The page's side of engine-worker.mjs.
export async function inWorker({ schema, url, space }) {
  const worker = new Worker("/engine-worker.js", { type: "module" });
  const waiting = [];
  let onPage;
  worker.onmessage = ({ data: [id, result, error] }) => {
    if (id === "page") onPage(result);
    else if (error) waiting[id][1](new Error(error));
    else waiting[id][0](result);
  };
  const call = (name, ...args) =>
    new Promise((...ends) =>
      worker.postMessage([waiting.push(ends) - 1, name, args]),
    );
  await call("open", { schema, url, space });
  const names = [
    "connect",
    "synced",
    "page",
    "update",
    "pending",
    "all",
    "close",
  ];
  return {
    ...Object.fromEntries(
      names.map((name) => [name, (...args) => call(name, ...args)]),
    ),
    watch: (listener) => ((onPage = listener), call("watch")),
  };
}
