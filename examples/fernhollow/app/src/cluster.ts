/** The name by which the identity provider knows the app. */
export const CLIENT_ID = "tablet";
/** The `aud` of the tokens that are meant for the cluster. */
export const AUDIENCE = "shapeshift";

/** What /cluster.json holds. */
export interface Cluster {
  /** Differs with each run, so that tablets do not bring one cluster's data to the next. */
  name: string;
  urls: string[];
  /** The URL of the identity provider. */
  issuer: string;
  /** An admin's token, for the bar above the tablets. A real app must never be given one. */
  operatorToken: string;
}

/** Calls the HTTP API on the first node that answers. With a body, the call is a POST. The token is the operator's, unless another is given. */
export async function call<T>(
  cluster: Cluster,
  path: string,
  body?: object,
  token = cluster.operatorToken,
): Promise<T> {
  const request = {
    method: body ? "POST" : "GET",
    headers: {
      "Content-Type": "application/json",
      Authorization: `Bearer ${token}`,
    },
    body: body && JSON.stringify(body),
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
