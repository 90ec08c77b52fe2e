// Writes, reads and scans the table "orders" from Node.js, with no generated code.
// Usage: node orders.js CREDENTIALS-FOLDER NODE-ADDRESS
import { readFileSync } from "node:fs";
import { join } from "node:path";
import grpc from "@grpc/grpc-js";
import loader from "@grpc/proto-loader";

const [folder, address] = process.argv.slice(2);
const [ca, key, cert] = ["ca.pem", "key.pem", "cert.pem"].map((name) => readFileSync(join(folder, name)));
const protocol = loader.loadSync(join(import.meta.dirname, "../api/kv.proto"), { longs: String, defaults: true });
const methods = /** @type {loader.ServiceDefinition} */ (protocol["longshore.v1.KV"]);
const client = new grpc.Client(address, grpc.credentials.createSsl(ca, key, cert), {
  "grpc.ssl_target_name_override": "longshore", // every server's certificate has this name
  "grpc.max_receive_message_length": 20 << 20,
});

// Any other cluster that is given this address, and trusts the same authority, refuses a request that names our coordinators.
const headers = new grpc.Metadata();
headers.set("longshore-coordinators", JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8")).coordinators.join());

/**
 * @param {"Get" | "Put" | "Delete" | "Scan"} name
 * @param {object} request
 * @returns {Promise<any>}
 */
function call(name, request) {
  const { path, requestSerialize, responseDeserialize } = methods[name];
  return new Promise((resolve, reject) => {
    const options = { deadline: Date.now() + 15_000 };
    client.makeUnaryRequest(path, requestSerialize, responseDeserialize, request, headers, options, (error, reply) => (error ? reject(error) : resolve(reply)));
  });
}

// Keys and values are Buffers. A string would be taken for base64.
const table = "orders";
await call("Put", { table, key: Buffer.from("1002"), value: Buffer.from("packed") });
const { value } = await call("Get", { table, key: Buffer.from("1002") });
console.log(`1002 is ${value}`);

// A scan comes in pages, and is complete when there is no next key.
let page;
do {
  page = await call("Scan", { table, start: page?.next, tableId: page?.tableId });
  for (const pair of page.pairs) console.log(`${pair.key} = ${pair.value}`);
} while (page.next.length > 0);

client.close();
