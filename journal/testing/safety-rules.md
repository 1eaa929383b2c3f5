# Safety rules: rules that have no switch

- **A clone or a restore writes a checkpoint of its own.** A head can be created only from a checkpoint,
  so there is no branch to remove. `CollectionModelTest` reads clones after their source has expired.
- **Blocks never enter the visited set,** so a block that equals a page hides nothing:
  `WalksAPageThatAnotherDiskHasWrittenAsABlock`.
- **A failed write or sync is never retried.** The device's status is permanent until a restart;
  `ReplacesNodeWhoseDeviceHasFailed` and the random fault tests of the log and the store cover it.
