import { useEffect, useState } from "react";
import type { Cluster } from "./cluster";
import { Nodes, Releases } from "./Releases";
import { Tablet } from "./Tablet";
import { BUILDS, type Version } from "./builds";

const CREW: { name: string; version: Version }[] = [
  { name: "Ana", version: 1 },
  { name: "Ben", version: 3 },
  { name: "Cleo", version: 5 },
];

/** ?tablet=Ana&version=3 shows one tablet alone: a second tab of it, on another version. */
function chosenTablets() {
  const query = new URLSearchParams(location.search);
  const [name, version] = [query.get("tablet"), Number(query.get("version"))];
  return name && version in BUILDS ? [{ name, version: version as Version }] : CREW;
}

/** Three separate devices on one page. They share nothing but which inspection is open. */
export function App({ cluster }: { cluster: Cluster }) {
  const [selected, select] = useState("pump-7");
  return (
    <>
      <header className="masthead">
        <img src="/icon.svg" alt="" />
        <h1>Fernhollow</h1>
        <p>Three tablets, three app versions, one history. Take one offline and keep editing.</p>
        <Nodes cluster={cluster} />
      </header>
      <Releases cluster={cluster} />
      <main>
        {chosenTablets().map((tablet) => (
          <Tablet key={tablet.name} {...tablet} {...{ cluster, selected, select }} />
        ))}
      </main>
      <Failure />
    </>
  );
}

/** Shows any call that failed, such as an edit that is invalid or finds the storage full. */
function Failure() {
  const [message, setMessage] = useState("");
  useEffect(() => {
    const show = ({ reason }: PromiseRejectionEvent) => setMessage(reason?.message ?? `${reason}`);
    addEventListener("unhandledrejection", show);
    return () => removeEventListener("unhandledrejection", show);
  }, []);
  if (!message) return null;
  return (
    <p className="failure" role="alert">
      {message}
      <button onClick={() => setMessage("")}>Dismiss</button>
    </p>
  );
}
