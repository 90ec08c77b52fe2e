// Starts a restore from Node.js and follows it to its end, through any change of the leading coordinator.
// Usage: node restore.js OPERATOR-CREDENTIALS-FOLDER JOB-ID BACKUP-URL
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import grpc from "@grpc/grpc-js";
import loader from "@grpc/proto-loader";

const [folder, id, url] = process.argv.slice(2);
const [ca, key, cert, cluster] = ["ca.pem", "key.pem", "cert.pem", "cluster.json"].map((name) => readFileSync(join(folder, name)));
const protocol = loader.loadSync(join(import.meta.dirname, "../api/admin.proto"), { longs: String, defaults: true });
const methods = /** @type {loader.ServiceDefinition} */ (protocol["longshore.v1.Admin"]);
/** @type {string[]} */
const addresses = JSON.parse(cluster.toString()).coordinators;
const options = { "grpc.ssl_target_name_override": "longshore", "grpc.max_receive_message_length": 20 << 20 };
const coordinators = addresses.map((address) => new grpc.Client(address, grpc.credentials.createSsl(ca, key, cert), options));
let leader = 0;

/**
 * Calls the leading coordinator. Only that one answers, so it tries them in turn, for as long as it takes.
 * @param {"ListNodes" | "Restore" | "GetJob"} name
 * @param {object} request
 * @param {number} seconds how long one try may take
 * @returns {Promise<any>}
 */
async function call(name, request, seconds) {
  const { path, requestSerialize, responseDeserialize } = methods[name];
  for (; ; leader = (leader + 1) % coordinators.length) {
    /** @type {[grpc.ServiceError | null, unknown]} */
    const [error, reply] = await new Promise((resolve) => {
      const deadline = Date.now() + 1000 * seconds;
      coordinators[leader].makeUnaryRequest(path, requestSerialize, responseDeserialize, request, { deadline }, (e, r) => resolve([e, r]));
    });
    if (!error) return reply;
    if (error.code !== grpc.status.UNAVAILABLE && error.code !== grpc.status.DEADLINE_EXCEEDED) throw error;
    console.error(`${addresses[leader]}: ${error.details}`);
    await sleep(500);
  }
}

try {
  // Every try has the same token and revision, so the command takes effect at most once.
  const { revision } = await call("ListNodes", {}, 10);
  const token = randomBytes(8).readBigUInt64BE().toString();
  let { job } = await call("Restore", { url, id, token, since: revision }, 600);
  if (job.repeated) console.error(`${id} had ended already, so nothing was restored now`);
  while (job.state === "running" || job.state === "paused") {
    console.error(`${job.state}: ${job.bytesDone} of ${job.bytes} bytes ${job.reason || job.bottleneck}`);
    job = await call("GetJob", { id, waitMs: 2000 }, 10);
  }
  console.log(`${id} ${job.state}: ${job.tablesDone} of ${job.tables} tables`);
  if (job.backupLacks) console.error(`the backup is partial: it lacks ${job.backupLacks.count} tables`);
  if (job.state !== "succeeded") throw new Error(job.reason || job.state);
} catch (error) {
  console.error(String(error));
  process.exitCode = 1;
} finally {
  for (const coordinator of coordinators) coordinator.close();
}
