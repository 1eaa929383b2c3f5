# A test assumed that the log fills a pipe

Date: 2027-01-10. Commit: 8cbda57. Status: fixed.

`FullPipeDoesNotKeepACrashedProcessAlive` failed once in CI, after it had passed in every local run: the process ended by `SIGABRT` instead of the `SIGALRM` that ends a blocked crash report.

The test let the log's thread fill the pipe. A pipe has 16 pages, and a small write joins the last one if it fits. On an idle machine that thread writes few lines at a time,
so its blocked write can leave the last page partly empty. The crash report then fits, and the process ends at once, which is right.

The test now writes the pipe's whole capacity first, so every later write blocks. Its expectation is unchanged.
