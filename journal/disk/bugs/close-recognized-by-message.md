# A client's close was recognized by an error's message

Date: 2027-01-09. Commit: 1d33009. Status: fixed.

**Found by** a model reading the NBD server. No failure of the real programs was seen.

**Symptom and cause.** A server detaches a client that has closed its connection, but not one that has timed out. It told them apart by the text of the error,
so any error that ended with "Broken pipe", such as one that quotes another connection's, counted as the client's close.

**Fix.** The errors of a socket carry a payload for the end of its stream and for a reset, which neither a quotation nor an RPC response copies.

**Test.** `PeerCloseTest.RecognizesTheSocketsOwnErrorsAndNotTheirText`.

**Cost.** One more allocation for each such error; not measured.
