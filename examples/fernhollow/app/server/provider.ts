// An OpenID Connect provider, standing in for the company's own. docs/sign-in.md explains the claims.
// It asks for no password and keeps everything in memory, so it is for loopback only.

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import Provider, { type Configuration } from "oidc-provider";
import { AUDIENCE, CLIENT_ID } from "../src/cluster";
import { PEOPLE } from "./people";

const ADMIN = "shapeshift:admin";
const MONTH_SECONDS = 30 * 86_400;

export async function startProvider(tokenSeconds: number) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const secret = randomUUID();
  const provider = new Provider(issuer, configuration(tokenSeconds, secret));
  const standard = provider.callback();
  server.on("request", (request, response) => {
    if (!request.url?.startsWith("/interaction/")) return standard(request, response);
    return signIn(provider, request, response).catch(() => response.writeHead(400).end());
  });

  /** Gets an admin's token as a back-office program would, with a secret of its own. */
  async function officeToken(): Promise<string> {
    const response = await fetch(`${issuer}/token`, {
      method: "POST",
      headers: { Authorization: `Basic ${btoa(`office:${secret}`)}` },
      body: new URLSearchParams({ grant_type: "client_credentials", scope: ADMIN }),
    });
    return (await response.json()).access_token;
  }
  return { issuer, provider, officeToken, stop: () => server.close().closeAllConnections() };
}

function configuration(tokenSeconds: number, officeSecret: string): Configuration {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  return {
    clients: [
      {
        client_id: CLIENT_ID,
        token_endpoint_auth_method: "none", // An app cannot keep a secret, so it uses PKCE.
        grant_types: ["authorization_code", "refresh_token"],
        application_type: "native", // This allows any port on loopback.
        redirect_uris: ["http://127.0.0.1/"],
      },
      {
        client_id: "office",
        client_secret: officeSecret,
        grant_types: ["client_credentials"],
        response_types: [],
      },
    ],
    features: {
      devInteractions: { enabled: false },
      clientCredentials: { enabled: true },
      resourceIndicators: {
        defaultResource: () => "urn:shapeshift",
        useGrantedResource: () => true,
        // Only the office may have the admin's scope, whatever another client asks for.
        getResourceServerInfo: (_context, _resource, client) => ({
          audience: AUDIENCE,
          accessTokenFormat: "jwt",
          scope: client.clientId === "office" ? ADMIN : "sync",
        }),
      },
    },
    // Shapeshift reads these from the access token: `spaces` for access, and `name` and `role` in the rules.
    extraTokenClaims(_context, token) {
      const person = "accountId" in token ? PEOPLE[token.accountId] : undefined;
      const grant = person?.role === "contractor" ? "write_part" : "write";
      return person && { name: person.name, role: person.role, spaces: { [grant]: person.crews } };
    },
    // The app reads these from the ID token.
    claims: { profile: ["name", "role", "crews"] },
    findAccount: (_context, sub) => ({ accountId: sub, claims: () => ({ sub, ...PEOPLE[sub] }) }),
    clientBasedCORS: (_context, origin) => new URL(origin).hostname === "127.0.0.1",
    jwks: { keys: [privateKey.export({ format: "jwk" })] },
    cookies: { keys: [randomUUID()] },
    ttl: {
      AccessToken: tokenSeconds,
      IdToken: tokenSeconds,
      Interaction: 3600,
      Session: 3600,
      // These must outlast the longest time that a tablet is offline.
      RefreshToken: MONTH_SECONDS,
      Grant: MONTH_SECONDS,
      ClientCredentials: MONTH_SECONDS,
    },
  };
}

/** Shows the list of people, and signs in the one that is chosen. */
async function signIn(provider: Provider, request: IncomingMessage, response: ServerResponse) {
  const { params } = await provider.interactionDetails(request, response);
  const accountId = new URL(request.url!, provider.issuer).searchParams.get("as") ?? "";
  if (!Object.hasOwn(PEOPLE, accountId)) {
    return void response.setHeader("Content-Type", "text/html").end(page(params.login_hint));
  }
  const grant = new provider.Grant({ accountId, clientId: CLIENT_ID });
  grant.addOIDCScope("openid profile offline_access");
  grant.addResourceScope("urn:shapeshift", "sync");
  const consent = { grantId: await grant.save() };
  await provider.interactionFinished(request, response, { login: { accountId }, consent });
}

function page(hint: unknown): string {
  const buttons = Object.entries(PEOPLE).map(
    ([
      id,
      { name, role, crews },
    ]) => `<button name="as" value="${id}" ${id === hint ? "autofocus" : ""}>
      <b>${name}</b> ${role}, ${crews.join(" and ")}</button>`,
  );
  return `<!doctype html><html lang="en"><meta charset="utf-8"><title>Sign in to Fernhollow</title>
    <style>
      body { font: 15px system-ui, sans-serif; color: #16241f; background: #e7ece8 }
      form { display: grid; gap: 8px; max-width: 440px; margin: 12vh auto }
      button { padding: 12px; border: 1px solid #dfe5e1; border-radius: 8px; background: white;
        font: inherit; text-align: left; cursor: pointer }
      button:focus { outline: 2px solid #1f7a57 }
    </style>
    <form><h1>Sign in to Fernhollow</h1>${buttons.join("")}</form></html>`;
}
