// The build that is under test. The harness knows it only by these paths.

import { execFile } from "node:child_process";
import { resolve } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";

/**
 * @typedef {object} Product
 * @property {string} server The `shapeshift` binary.
 * @property {string} sdk The folder into which the TypeScript SDK was built.
 * @property {string} goDevice The binary that was built from `lab/harness/godevice`.
 * @property {string} kotlinDevice The program that was built from `lab/native/kotlin/device`.
 */

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));

/**
 * Takes each path from `given`, or else from the environment, or else from this checkout.
 * @param {Partial<Product>} given
 * @returns {Product}
 */
export function findProduct(given = {}) {
  const { SHAPESHIFT_BIN, SHAPESHIFT_SDK, SHAPESHIFT_GO_DEVICE } = process.env;
  return {
    server: resolve(given.server ?? SHAPESHIFT_BIN ?? `${ROOT}bin/shapeshift`),
    sdk: resolve(given.sdk ?? SHAPESHIFT_SDK ?? `${ROOT}js/client/dist`),
    goDevice: resolve(given.goDevice ?? SHAPESHIFT_GO_DEVICE ?? `${ROOT}bin/lab-godevice`),
    kotlinDevice: resolve(given.kotlinDevice ?? `${ROOT}bin/lab-kotlindevice`),
  };
}

/**
 * The build in another checkout.
 * @param {string} root
 * @returns {Product}
 */
export function productIn(root) {
  return findProduct({
    server: `${root}/bin/shapeshift`,
    sdk: `${root}/js/client/dist`,
    goDevice: `${root}/bin/lab-godevice`,
  });
}

/**
 * Runs a `shapeshift` command, and returns what it printed.
 * @param {Product} product
 * @param {string[]} args
 */
export async function command(product, ...args) {
  return (await promisify(execFile)(product.server, args)).stdout;
}

/**
 * Generates the schema of one version into `dir`, as an app's build would, and loads it.
 * @param {Product} product
 * @param {string} migrations
 * @param {number} version
 * @param {string} dir
 * @returns {Promise<unknown>}
 */
export async function generateSchema(product, migrations, version, dir) {
  const out = `${dir}/schema-${version}.mjs`;
  await command(product, "gen", "--migrations", migrations, `--version=${version}`, "--out", out);
  return (await import(pathToFileURL(out).href)).schema;
}
