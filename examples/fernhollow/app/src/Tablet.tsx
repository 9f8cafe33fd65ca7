import type { Status } from "@shapeshift-sync/client";
import { ShapeshiftProvider, useDetails, useStatus } from "@shapeshift-sync/react";
import { CircleArrowDown, CircleArrowUp, LogOut } from "lucide-react";
import { useState } from "react";
import { BUILDS, type Version } from "./builds";
import type { Cluster } from "./cluster";
import { CrewContext, crewName } from "./crew";
import { useDevice } from "./device";
import { DraftsContext } from "./drafts";
import { Inspections, type Selection } from "./Inspections";
import { Attention, Outbox } from "./Outbox";

const LABELS: Record<Status, string> = {
  offline: "Offline",
  connecting: "Connecting",
  syncing: "Syncing",
  synced: "Synced",
  "needs-auth": "Session ended",
  held: "Held",
  withdrawn: "Rolled back",
  "upgrade-required": "Upgrade required",
  "different-cluster": "Wrong server",
};

const ADVICE: Partial<Record<Status, string>> = {
  "needs-auth": "Edits are kept. If this lasts, sign out and sign in again to send them.",
  withdrawn: "This version was rolled back. It keeps syncing until it is retired.",
  "upgrade-required": "This version is retired. Edits are kept, and sent after an upgrade.",
  "different-cluster":
    "This tablet's data is from another cluster. Edits wait here until it is back.",
};

type Props = Selection & { cluster: Cluster; name: string; version: Version };

export function Tablet({ cluster, name, version: firstVersion, ...selection }: Props) {
  const device = useDevice(cluster, name, firstVersion);
  const { db, drafts, version, install, online, setOnline, person, signIn, signOut } = device;
  const { Form, next } = BUILDS[version];
  const [chosen, choose] = useState("");
  const space = person?.crews.find((crew) => crew === chosen) ?? person?.crews[0];
  return (
    <section className="tablet" aria-label={name} data-version={version}>
      {person === null && (
        <div className="absent">
          <span className="avatar">v{version}</span>
          <h2>{name}’s tablet</h2>
          {device.unsent > 0 && <p>Edits to send when you next sign in here: {device.unsent}</p>}
          <button className="primary" onClick={signIn}>
            Sign in
          </button>
        </div>
      )}
      {db && drafts && person && space && (
        <ShapeshiftProvider db={db}>
          <header>
            <span className="avatar">v{version}</span>
            <div>
              <h2>{person.name}</h2>
              <Connection />
              <DraftsContext value={drafts}>
                <Attention />
              </DraftsContext>
            </div>
            <button onClick={() => install(next)}>
              {next > version ? <CircleArrowUp /> : <CircleArrowDown />}
              {next > version ? "Upgrade" : "Back"} to v{next}
            </button>
            <label className="switch">
              Signal
              <input
                type="checkbox"
                role="switch"
                checked={online}
                onChange={(event) => setOnline(event.target.checked)}
              />
            </label>
          </header>
          <div className="account">
            {person.crews.map((crew) => (
              <button key={crew} aria-pressed={crew === space} onClick={() => choose(crew)}>
                {crewName(crew)}
              </button>
            ))}
            <span>{person.role}</span>
            <button className="quiet" onClick={signOut}>
              <LogOut /> Sign out
            </button>
          </div>
          <DraftsContext value={drafts}>
            <CrewContext value={{ person, space }}>
              <Inspections key={space} Form={Form} {...selection} />
            </CrewContext>
            <Advice />
            <Outbox />
          </DraftsContext>
        </ShapeshiftProvider>
      )}
    </section>
  );
}

function Connection() {
  const [status, { reason }] = [useStatus(), useDetails()];
  return (
    <span className="connection" role="status" data-status={status} title={reason}>
      {LABELS[status]}
    </span>
  );
}

function Advice() {
  const [status, { storage, reason }] = [useStatus(), useDetails()];
  // A tablet can be held for several reasons, and its own version is only one of them.
  const advice =
    storage?.message ??
    (status === "held" ? `Edits are kept here for now: ${reason}.` : ADVICE[status]);
  return advice && <p className="advice">{advice}</p>;
}
