# Screening stripes, and turning copies into stripes

Date: 2027-01-10. Commit: 9a10c6b2. Status: current.

## Fewer requests per stripe and survivor

**Problem.** Every cycle read the manifest of every data fragment of every stripe, and asked for 128 marks of each. The put of a survivor then looked it up, found its old locator, had that checked against the manifest, and probed the stripe that was being dropped.

**Changes.** While space is plentiful, a stripe is first screened by 32 blocks of one random data fragment, or of two from six on. Only a stripe with over 35% of garbage there gets the full estimate.
Survivors are written without a look-up unless the estimate's sample had a duplicate. A duplicate that the sample misses is copied again, and a later sample may find it.

**Result: no measurable gain** in the only run that the loaded machine allowed. These are µs of the store threads per written block once history expires, with both changes together, on four shared cores and tmpfs:

    bench/store_cost DIRECTORY --baseline OLD --rate 1000 --disks 20 --fill-size 32M --retention-seconds 10 --retention-count 7

| build | three alternating runs |
|---|---|
| before | 40.9, 34.3, 34.5 |
| after | 37.4, 35.4, 35.8 |

The target of 8 µs is **missed**. The wrong guess was that this run would show costs per block. In a profile before the change, 47% of the store thread's samples were in `finish_task_switch`, and no function of the store had 2%.
At 31 MB/s over five nodes, the thread wakes for nearly every message, and a cycle of a few hundred stripes runs every ten seconds. The changes stay because they remove requests and index look-ups that grow with the store.
The look-up of duplicates alone [was about a tenth of the cost of a survivor](../measurements/collection-with-stripes.md#fewer-look-ups-per-survivor). They need a run at the full rate on a quiet machine.

**Not done.** A victim's manifests are read twice, and dropping a survivor's old locator still costs a look-up on each of three owners.

## Copies into stripes

**Problem.** Blocks that were written as three copies, in a small put or during an outage, stayed so for good.

**Decision.** After its stripes, each collector lists the small objects in a third of its node's partitions, puts the live blocks into new stripes, records the durable offsets, and has the owners drop the copies that no put has used in the epoch.
A put that relies on a copy marks it, and one that comes later finds the locator. If the collector's put falls back to copies, it marks them itself.

A full page of a map has the size of a block, and no record says which it is. An incompressible object whose first 32 bytes are a marked hash is taken for a page, and stays copied. A mistake either way costs only space or a round trip.
A scheduled cycle stops after a sixteenth of the keys if under one record in 200 is such a block, and after an hour in any case.

**Result.** 32 MiB of random blocks went from 3.11 to 1.75 times their size in one `cluster gc` on five nodes. The new stripes are in hash order, so a sequential read of them is as scattered as it was from copies.

**Tests.** `CopyConverterTest` and `test_collection_moves_copies_into_stripes`.
