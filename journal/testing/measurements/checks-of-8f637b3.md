# Checks of 8f637b3

Date: 2027-01-10. Commit: de1f7e8. Status: recorded.

All ran on one shared machine with 32 cores. The only later change to the programs is the wording of two refusals.

| check | load average | result |
|---|---|---|
| a model's recorded load, with 45 faults in each layout | up to 120 | no violation in 83,697 log entries with copies, and 82,850 with stripes |
| 2,000 simulator seeds, from 9600000 | | passed |
| `bench/scheduled_fault_run local`, seed 1414287033 | 27 to 108 | passed, with stalls of up to 33 s, which it does not limit |
| `bench/fault_run --upgrade-from`, at `--rate 200 --seconds 90`: 6a6ba3d with seed 2955208092, and af1c1a6 with 726762392 | about 90 | passed |
| `bench/fault_run --tls --seed 437216989` | 12 to 32 | passed, with a longest stall of 10.6 s, of which 3.3 s were without an outage |
| the 118 scripts that first showed the bugs of 6a6ba3d | 60 to 108 | 105 pass, 8 show open bugs or former steps, and 5 stop in their setup |

**That seed of `--tls` had failed on 13f67e3,** at a load average of over 100: four disks behind the restarted gateway had no reply for 120 s. The log of the one that was examined shows it resumed every few seconds, each time with 32 requests to resend.
That fits [requests that outlast each gateway process](../../gateway/bugs/gateway-restarts-starve-request.md), which is open. Nothing was fixed between the two runs, so the pass shows only that the stall depends on load.

Seven of the eight scripts show known issues: the crash of all nodes or of three with one staying down, an idle stream without etcd, a takeover beside a paused node, frequent gateway restarts,
a direct client of a paused node, and a direct client's migration. The eighth follows the former steps to grow a disk. The five that stop in their setup did so on earlier builds too, two of them at the refusal of a third empty store.

The recorded load does not check TLS, upgrades, imports, rate limits, scale or torn sectors.
