/** The one space that the crew's tablets follow. */
export const SPACE = "north:crew-12";

/** What /cluster.json holds. */
export interface Cluster {
  /** Differs with each run, so that tablets do not bring one cluster's data to the next. */
  name: string;
  urls: string[];
}

/** Calls the HTTP API on the first node that answers. With a body, the call is a POST. */
export async function call<T>(cluster: Cluster, path: string, body?: object): Promise<T> {
  const request = body && {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  };
  for (const url of cluster.urls) {
    const response = await fetch(url + path, request).catch(() => undefined);
    if (!response) continue;
    const answer = await response.json();
    if (!response.ok) throw new Error(answer.detail);
    return answer;
  }
  throw new Error("No node of the cluster answers.");
}
