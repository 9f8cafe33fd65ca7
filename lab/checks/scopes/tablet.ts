// A device that users take turns on. It reaches each node through a proxy of its own, which taps what it is sent.

import type { Row } from "../../harness/devices/device.ts";
import { Proxy } from "../../harness/proxy.ts";
import type { Random } from "../../harness/random.ts";
import { GoClient, type Client } from "./clients.ts";
import type { Claims } from "./judge.ts";
import type { Version } from "./schemas.ts";
import { Tap, type Sighting } from "./tap.ts";
import type { World } from "./world.ts";

export class Tablet {
  claims!: Claims;
  version!: Version;
  /** The last token of each user who has signed in. */
  readonly users = new Map<string, Claims>();
  /** What it has been sent, with the token that was in use, since the judge last looked. */
  readonly sightings: (Sighting & { claims: Claims })[] = [];
  /** How many bytes a new connection carries before it breaks. */
  allowance = Infinity;
  /** The job that an open form shows. */
  form?: Row;
  /** A node has told this launch that its copy is up to date. */
  hasCaughtUp = false;
  private proxies: Proxy[] = [];
  private readonly tap = new Tap();

  constructor(
    private readonly world: World,
    readonly client: Client,
    private readonly spaces: string[],
    private readonly random: Random,
  ) {}

  get name(): string {
    const client = this.client instanceof GoClient ? "Go" : "SDK";
    return `${this.claims.sub}'s ${client} tablet on version ${this.version.version}`;
  }

  /** Launches the app for a user, offline. It has new proxies, so that no connection can be taken for another user's. */
  async signIn(claims: Claims, version: Version): Promise<void> {
    const { world, spaces } = this;
    const faults = {
      allowance: () => this.allowance,
      // After a few brief links a client tries requests in place of a WebSocket. The tap could not tell their frames' positions.
      breaks: (greeting: string) => greeting.startsWith("POST /v1/sync"),
      tap: () =>
        this.tap.connection((sighting) => {
          this.sightings.push({ ...sighting, claims });
          this.hasCaughtUp ||= sighting.frame === "caughtUp" && claims === this.claims;
        }),
    };
    const former = this.proxies;
    const nodes = this.random.shuffle(world.cluster.nodes);
    this.proxies = await Promise.all(nodes.map(({ port }) => Proxy.start(port, faults)));
    const [urls, token] = [this.proxies.map(({ url }) => url), world.tokenFor(claims, spaces)];
    await this.client.launch({ app: world.appOf(version), user: claims.sub, token, urls, spaces });
    for (const proxy of former) proxy.close();
    [this.claims, this.version, this.form, this.hasCaughtUp] = [claims, version, undefined, false];
    this.users.set(claims.sub, claims);
    world.tablets.add(this);
  }

  async close(): Promise<void> {
    this.world.tablets.delete(this);
    await this.client.close();
    for (const proxy of this.proxies) proxy.close();
  }
}
