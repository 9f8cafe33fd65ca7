// Lets the app load with no network. This keeps only its files: the data is the SDK's, in IndexedDB.

const CACHE = "fernhollow";
const FILES = ["/", "/app.js", "/app.css", "/icon.svg", "/cluster.json"];
/** A network that is slower than this counts as none. */
const PATIENCE_MS = 3000;

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(CACHE).then((cache) => cache.addAll(FILES)));
});

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && FILES.includes(pathname)) event.respondWith(load(pathname));
});

/** Asks the network first, so that a new build shows at the next load. */
async function load(path) {
  const cache = await caches.open(CACHE);
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (response.ok) await cache.put(path, response);
  } catch {
    // The last copy will do.
  }
  return (await cache.match(path, { ignoreVary: true })) ?? Response.error();
}
