// What makes a tablet a device: its own settings, its own session, and its own database.

import { open, type Database } from "@shapeshift-sync/client";
import { indexeddb } from "@shapeshift-sync/client/indexeddb";
import { useEffect, useMemo, useState } from "react";
import { BUILDS, type Version } from "./builds";
import type { Cluster } from "./cluster";
import { Drafts, type Draft } from "./drafts";
import { whatIsErased } from "./erasure";
import { Session, type Person } from "./session";

/** Like useState, but it outlasts a reload of the tab, and in `localStorage` the tab itself. */
export function useSetting<T>(
  key: string,
  initial: T,
  storage = sessionStorage,
): [T, (value: T) => void] {
  const [value, setValue] = useState<T>(() => JSON.parse(storage[key] ?? "null") ?? initial);
  useEffect(() => storage.setItem(key, JSON.stringify(value)), [key, value, storage]);
  return [value, setValue];
}

export function useDevice(cluster: Cluster, name: string, firstVersion: Version) {
  const store = `${cluster.name} ${name}`;
  const [version, install] = useSetting(
    `${store} ${firstVersion} version`,
    firstVersion,
    localStorage,
  );
  const [online, setOnline] = useSetting(`${store} online`, true);
  const [unsent, setUnsent] = useState(0);
  const [opened, setOpened] = useState<Database<any>>();
  const session = useMemo(() => new Session(cluster.issuer, store), [cluster, store]);
  // It is undefined until the session has been read, and null if nobody is signed in.
  const [person, setPerson] = useState<Person | null>();
  useEffect(() => void session.person().then(setPerson), [session]);

  // An upgrade is no more than this: the same storage, opened with another schema.
  useEffect(() => {
    if (!person) return undefined;
    const opening = open<any>({
      schema: BUILDS[version].schema,
      storage: indexeddb(store),
      url: cluster.urls,
      token: session.token,
      user: person.sub,
      spaces: person.crews,
      home: person.crews[0],
      connect: false,
    });
    let active = true;
    void opening.then((db) => active && setOpened(db));
    return () => {
      active = false;
      setOpened(undefined);
      void opening.then((db) => db.close());
    };
  }, [cluster, store, version, session, person]);

  useEffect(() => (online ? opened?.connect() : opened?.disconnect()), [opened, online]);

  const db = opened?.version === version ? opened : undefined;
  const drafts = useMemo(() => {
    if (!db || !person) return undefined;
    const ask = (draft: Draft) => whatIsErased(cluster, session.token, draft, db.version);
    return new Drafts(db, store, person.sub, ask);
  }, [cluster, db, store, session, person]);
  useEffect(() => drafts?.recover(), [drafts]);

  const signIn = () => session.signIn(name.toLowerCase());
  const signOut = async () => {
    const hasDrafts = (await drafts!.count()) > 0;
    if (hasDrafts && !confirm("Some text is not saved. Sign out, and discard it?")) return;
    const signingOut = db!.signOut();
    drafts!.clear();
    setUnsent((await signingOut).unsent);
    await session.signOut();
    setPerson(null);
  };
  return { db, drafts, version, install, online, setOnline, person, unsent, signIn, signOut };
}
