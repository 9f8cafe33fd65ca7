import { open } from "@shapeshift-sync/client";
import { expoSqlite } from "@shapeshift-sync/client/expo-sqlite";
import { reconnectOnChange } from "@shapeshift-sync/client/react-native";
import { addNetworkStateListener } from "expo-network";
import { openDatabaseAsync } from "expo-sqlite";
import { AppState } from "react-native";
import { damagedFile } from "./damaged";
import { schema } from "./schema";

export const SERVER = process.env.EXPO_PUBLIC_SHAPESHIFT_URL ?? "http://127.0.0.1:7400";
export const SPACE = "north:crew-12";
const FILE = "fernhollow.db";

/** The screen and the background task share one database. */
export const opening = openDevice();

async function openDevice() {
  const db = await open({
    url: SERVER,
    schema,
    storage: expoSqlite((options) => openDatabaseAsync(FILE, options), damagedFile(FILE)),
    spaces: [SPACE],
    connect: false,
  });
  reconnectOnChange(db, { AppState, addNetworkStateListener });
  // A launch for the background task stays offline, apart from its syncOnce.
  const connectIfShown = () => AppState.currentState === "active" && db.connect();
  AppState.addEventListener("change", connectIfShown);
  connectIfShown();
  return db;
}
