/** Times the client on small and large inputs, against a cluster of its own. It takes --trusts-gateway. */

import { orders } from "../src/index.js";
import { Cluster } from "../test/cluster.js";

const cluster = await Cluster.start();
try {
  const { key } = await cluster.trader();
  const trustsGateway = process.argv.includes("--trusts-gateway");
  const client = await cluster.client({ key, deadline: "50s", trustsGateway });
  for (const [rounds, together, batch] of [
    [200, 1, 1],
    [200, 1, 100],
    [20, 100, 1],
    [1, 10_000, 1],
  ] as const) {
    const send = () => client.trade(Array.from({ length: batch }, (_, id) => orders.cancel(id)));
    const [began, cpu, commands] = [performance.now(), process.cpuUsage(), rounds * together];
    for (let round = 0; round < rounds; round++)
      await Promise.all(Array.from({ length: together }, send));
    const { user, system } = process.cpuUsage(cpu);
    const wallUs = Math.round(((performance.now() - began) * 1_000) / commands);
    console.log({ together, batch, wallUs, cpuUs: Math.round((user + system) / commands) });
  }
} finally {
  await cluster.stop();
}
