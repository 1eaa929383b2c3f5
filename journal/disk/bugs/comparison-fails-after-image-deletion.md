# A dirty bitmap failed after a gateway restart if its base image was deleted

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing QEMU and gateways.

**Symptom.** Every request got `EIO`, although the image had not expired.

**Cause.** The comparison's canonical name had the image without a point, and such a name denotes only live images.

**Fix.** In a comparison, an image's name has its sequence.

**Tests.** `IsReopenedAfterTheDeletionOfItsImages`.

**Cost.** None.
