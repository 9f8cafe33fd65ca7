// For React Native, which has no `online` event. The app passes in the platform's modules, so that
// this package depends on none of them.

import type { Database } from "./api/database.js";

interface Subscription {
  remove(): void;
}

interface NetworkState {
  type?: string;
  isConnected?: boolean | null;
}

export interface Platform {
  /** From react-native. */
  AppState: { addEventListener(type: "change", listener: (state: string) => void): Subscription };
  /** From expo-network, or `addEventListener` from @react-native-community/netinfo. */
  addNetworkStateListener?(listener: (state: NetworkState) => void): Subscription | (() => void);
}

/**
 * Connects afresh when the app returns from the background or joins another network. In both cases
 * the old socket is usually dead, and would take seconds to be found so. Returns a way to stop.
 */
export function reconnectOnChange(db: Pick<Database, "reconnect">, platform: Platform): () => void {
  let inBackground = false;
  const app = platform.AppState.addEventListener("change", (state) => {
    if (state === "active" && inBackground) db.reconnect();
    // On iOS, "inactive" comes between the two, and also whenever a system dialogue is shown.
    if (state !== "inactive") inBackground = state === "background";
  });
  let joined: string | undefined;
  const network = platform.addNetworkStateListener?.(({ type = "", isConnected }) => {
    if (isConnected && type !== joined) db.reconnect();
    joined = isConnected ? type : undefined;
  });
  return () => {
    app.remove();
    if (typeof network === "function") network();
    else network?.remove();
  };
}
