# What a newcomer runs first

The demo, the example app and the tutorial must work on a machine that nobody has prepared, and must
not drift from the code. Figures are single runs on a busy shared machine, pinned to two cores unless
they say otherwise.

## The demo is Go, and checks what it prints

It could have used either client. The TypeScript one needs `npm ci` first, which took 81 s here (not
pinned), nearly all of it CPU time: with no prebuilt binary within reach, better-sqlite3 compiles
SQLite. The Go client needs only what the server's build has already fetched. So the demo is Go, and
takes 3 s once built, with three nodes, a kill and a restart.

Each value in `story.go` is written as it is printed (`depth_cm 150`), and compared with what the
tablet reads. A demo that only printed could show a wrong answer and still succeed.

## A browser for the tests

The browser tests may not skip, and must set themselves up.

| Option | Result |
|---|---|
| Playwright's own download | Needs a host that is not a package registry, which a closed network lacks. Not used. |
| `apt-get install chromium` | Works (Chromium 156), but needs root and Debian, and a test should not change the system. It is used if it is there. |
| `@sparticuz/chromium` 158, the latest | Declares Node 22. We support Node 20. |
| `@sparticuz/chromium` 147.0.0 | The last that declares Node 20. Chosen as the fallback, and pinned. Linux on x64 only. |

The packaged binary needs NSS, which a bare server lacks. The package carries it, but unpacks it only
on AWS Lambda. Calling its unpacker ourselves failed, as these versions do not export it, so
`js/browser` sets the variable by which the package recognises Lambda. `ldd` then shows nothing
from the system but libc's libraries and libgcc. The app's and the tutorial's tests pass on both
browsers.

## The tutorial is a browser app

A Node script would be shorter. But its point is an upgrade that keeps pending edits, which needs
durable storage, and in Node that means the compile above. IndexedDB is already there. The test takes
the files and commands from the Markdown, and installs the packed tarballs into an empty folder, so it
also tests what the packages ship. It took 11 s with npm's cache warm.

## A service worker by hand

Workbox is the kept library. The app has five files with fixed names, so its worker is 27 lines, and
a reader can see that it holds no data. This was reasoned, not measured. The test stops the web server
as well as the browser's network before it reloads, so that nothing else can have served the page.
