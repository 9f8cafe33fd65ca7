import { useEffect, useState, type MouseEvent } from "react";
import type { Cluster } from "./cluster";
import { useSetting } from "./device";
import { Nodes, Releases } from "./Releases";
import { Tablet } from "./Tablet";
import { BUILDS, type Version } from "./builds";

/** Each tablet is named after its usual user, and has the version that it starts on. */
const TABLETS: Record<string, Version> = { Ana: 1, Ben: 3, Cleo: 5, Dev: 5, Eve: 3, Finn: 5 };
const SCENES: Record<string, string[]> = {
  "Crew 12": ["Ana", "Ben", "Cleo"],
  Dispatch: ["Ana", "Dev", "Eve"],
  Contractor: ["Cleo", "Finn"],
};

const query = () => new URLSearchParams(location.search);
const scene = () => Object.keys(SCENES).find((name) => name === query().get("scene")) ?? "Crew 12";

/** ?tablet=Ana&version=3 shows one tablet alone: a second tab of it, on another version. */
function chosenTablets() {
  const [name, version] = [query().get("tablet"), Number(query().get("version"))];
  if (name && version in BUILDS) return [{ name, version: version as Version }];
  return SCENES[scene()].map((each) => ({ name: each, version: TABLETS[each] }));
}

/** A double click presses once. Its second half would act again, or on the card that has slid under it. */
function ignoreSecondClick(event: MouseEvent) {
  if (event.detail > 1 && (event.target as Element).closest("button")) event.stopPropagation();
}

/** Three separate devices on one page. They share nothing but which inspection is open. */
export function App({ cluster }: { cluster: Cluster }) {
  const [selected, select] = useSetting(`${cluster.name} selected`, "pump-7");
  return (
    <>
      <header className="masthead">
        <img src="/icon.svg" alt="" />
        <h1>Fernhollow</h1>
        <p>Three tablets, three app versions, one history. Take one offline and keep editing.</p>
        {Object.keys(SCENES).map((name) => (
          <a key={name} href={`?scene=${name}`} aria-current={name === scene()}>
            {name}
          </a>
        ))}
        <Nodes cluster={cluster} />
      </header>
      <Releases cluster={cluster} />
      <main onClickCapture={ignoreSecondClick}>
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
