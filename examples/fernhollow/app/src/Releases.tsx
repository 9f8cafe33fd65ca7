// The operator's side of the page. It uses the HTTP API, as `shapeshift migrate` does.

import { Archive, Rocket, Undo2 } from "lucide-react";
import { useEffect, useState } from "react";
import amended from "../../incident/006-amended.yaml?raw";
import bad from "../../incident/006-bad.yaml?raw";
import { call, type Cluster } from "./cluster";

const POLL_MS = 1000;

interface Release {
  version: number;
  description: string;
  withdrawn: boolean;
  retired: boolean;
}

/** Returns the latest answer of an endpoint, or undefined while the cluster is out of reach. */
function usePoll<T>(cluster: Cluster, path: string): T | undefined {
  const [answer, setAnswer] = useState<T>();
  useEffect(() => {
    let active = true;
    const poll = async () => {
      if (!active) return;
      setAnswer(await call<T>(cluster, path).catch(() => undefined));
      setTimeout(poll, POLL_MS);
    };
    void poll();
    return () => void (active = false);
  }, [cluster, path]);
  return answer;
}

export function Nodes({ cluster }: { cluster: Cluster }) {
  const { nodes = [] } =
    usePoll<{ nodes: { live: boolean }[] }>(cluster, "/v1/admin/cluster") ?? {};
  const live = nodes.filter((node) => node.live).length;
  return (
    <span className="nodes">
      {cluster.urls.map((url, i) => (
        <i key={url} data-live={i < live} />
      ))}
      {live > 0 ? `${live} of ${cluster.urls.length} nodes up` : "Cluster out of reach"}
    </span>
  );
}

export function Releases({ cluster }: { cluster: Cluster }) {
  const { versions = [] } = usePoll<{ versions: Release[] }>(cluster, "/v1/catalog") ?? {};
  const [first, sixth] = [versions[0], versions[5]];
  const change = (verb: string, body: object) => call(cluster, `/v1/admin/catalog/${verb}`, body);
  const ship = () => change("publish", { files: [{ name: "006-bad.yaml", source: bad }] });
  const rollBack = () =>
    change("rollback", { version: 6, amend: { name: "006-amended.yaml", source: amended } });
  return (
    <nav className="releases" aria-label="Releases">
      <ol>
        {versions.map(({ version, description, withdrawn, retired }) => (
          <li key={version} data-version={version} data-ended={withdrawn || retired}>
            <b>v{version}</b>
            {withdrawn && <em>rolled back</em>}
            {retired && <em>retired</em>}
            <span title={description}>{description}</span>
          </li>
        ))}
      </ol>
      <button className="danger" disabled={!first || !!sixth} onClick={ship}>
        <Rocket /> Ship the bad v6
      </button>
      <button disabled={!sixth || sixth.withdrawn} onClick={rollBack}>
        <Undo2 /> Roll back and amend
      </button>
      <button disabled={!first || first.retired} onClick={() => change("retire", { version: 1 })}>
        <Archive /> Retire v1
      </button>
    </nav>
  );
}
