# `PRIVATE` and `live_bytes` were wrong

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by a model testing history: `PRIVATE` was 0 for a clone of a purged image, and `live_bytes` was 146 MiB for 17 GiB.

**Cause.** Layers with an image's id never counted as private, even once the image was gone. The estimate of a large map scaled a sample by the addresses that it spanned, including a leading gap that the scan skips.

**Fix.** An owner reports each image's share, and the node that answers adds those of images that no longer exist. A sample starts at its first extent, the result is capped by the layers' counts, and `disk info` marks it as an estimate.

**Test.** `test_data_of_a_purged_image_is_private_to_its_clone` and `DiskHistoryTest.EstimatesTheUsageOfDataThatFollowsAGap`.

**Cost.** A listing with clones also reads the index of images. Two optional fields.
