# Ten retentions on real machines

Date: 2027-01-10. Commit: 03c1da84. Status: recorded.

## The question

Do writes of real sizes and cold reads stay level for ten retentions with 8+3 stripes, through a real network, separate clocks and real power losses, while two machines are destroyed?
The same run should give the rate of repair, and the p99 during repair and collection, whose target is 1.25 times.

One machine cannot answer that. Its processes share a clock and a page cache, so a kill loses no unsynced write. They also share one device and their cores, so repair slows the clients for reasons that a cluster does not have.
The [earlier aged runs on real machines](../../store/decisions/default-layout.md#aged-on-sixteen-machines) had writes of 4 KiB, a retention of 16 s and no fault.

The smallest cluster for it has 13 nodes, of which 11 remain for 8+3, and five also run etcd. Three hypervisors supply the load. All 16 machines have 4 cores, and are needed for about half an hour.
The scripts are first rehearsed on one machine, with a network namespace for each.
