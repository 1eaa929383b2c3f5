# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Gateway

- `mixed` costs 0.64 of b511932's CPU time, [not 0.4](decisions/request-path.md#what-remains). One read per second [ends its deferral of input](measurements/gateway-cost.md).
- [Helper threads](decisions/helper-threads.md) were measured only on four shared cores, and the [restart under overload](bugs/retries-amplify-an-overload.md) failed [with 2,000 gateways](../bench/measurements/many-gateways.md) before [its last fixes](decisions/cheap-restart.md), which ran only with 200.
- Without `reconnect-delay`, a running VM sees a new disk size only by migration or through QMP.
- A gateway that restarts more often than a request takes [never completes it](../testing/measurements/fault-runs-with-stripes.md#a-gateway-that-stalls). With a sixth of a core, 1 MiB took up to 8 s.
- At a load average of over 100, three disks of a fault run [stalled for 51 to 53 s](../testing/measurements/fault-runs-with-stripes.md#runs) behind a gateway that was not restarted, and at 60 one for 55 s. The cause was not isolated.
- The simulator has no keeper, so a restarted gateway there loses its connections. Only real processes test kept connections, and the origins of a Unix socket.
- A client that sends `NBD_CMD_DISC` and closes its Unix socket while no gateway runs counts as lost until its process exits.
