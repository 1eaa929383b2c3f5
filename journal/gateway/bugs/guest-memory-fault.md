# A missing page of a guest's memory crashed every gateway in turn

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing hypervisors.

**Symptom.** A guest read into an untouched page of a full tmpfs. Each gateway died of SIGBUS when it replayed the read. A truncated memory file did the same.

**Cause.** Nothing handled a fault in a guest's mapping.

**Fix.** A handler maps a private page there and marks the mapping. The device then submits and completes nothing, and closes its connection, so QEMU reconnects and the request waits until the page exists. A payload's pages are read before they are sent, so no zeros leave as data, and no send of the shared connection fails. `MADV_POPULATE_READ` was rejected: it costs a system call per segment, and misses a later truncation.

**Tests.** `MemoryFaultYieldsNoPayloadAndCompletesNothing`, `FaultOutsideTheRegionsStillEndsTheProcess`, `test_request_waits_while_the_memory_file_lacks_a_page`. Huge pages were not run.

**Cost.** One load per page of a write. If the file is truncated in the microseconds between that load and the send, the write, which is never acknowledged, can have zeros.
