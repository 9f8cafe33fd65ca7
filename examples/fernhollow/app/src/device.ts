// What makes a tablet a device: its own settings, and its own database.

import { open, type Database } from "@shapeshift-sync/client";
import { indexeddb } from "@shapeshift-sync/client/indexeddb";
import { useEffect, useState } from "react";
import { BUILDS, type Version } from "./builds";
import { SPACE, type Cluster } from "./cluster";

/** Like useState, but it outlasts a reload of the tab. */
function useSetting<T>(key: string, initial: T): [T, (value: T) => void] {
  const [value, setValue] = useState<T>(() => JSON.parse(sessionStorage[key] ?? "null") ?? initial);
  useEffect(() => sessionStorage.setItem(key, JSON.stringify(value)), [key, value]);
  return [value, setValue];
}

export function useDevice(cluster: Cluster, name: string, firstVersion: Version) {
  const store = `${cluster.name} ${name}`;
  const [version, install] = useSetting(`${store} ${firstVersion} version`, firstVersion);
  const [online, setOnline] = useSetting(`${store} online`, true);
  const [opened, setOpened] = useState<Database<any>>();

  // An upgrade is no more than this: the same storage, opened with another schema.
  useEffect(() => {
    const opening = open<any>({
      schema: BUILDS[version].schema,
      storage: indexeddb(store),
      url: cluster.urls,
      spaces: [SPACE],
      connect: false,
    });
    let active = true;
    void opening.then((db) => active && setOpened(db));
    return () => {
      active = false;
      setOpened(undefined);
      void opening.then((db) => db.close());
    };
  }, [cluster, store, version]);

  useEffect(() => (online ? opened?.connect() : opened?.disconnect()), [opened, online]);

  const db = opened?.version === version ? opened : undefined;
  return { db, version, install, online, setOnline };
}
