# A client's bytes made every later gateway abort

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** A client sent a header with the magic `0xff609513` and the cookie 2^64-1 behind an unread reply. After a restart, each new gateway failed a check
at once.

**Cause.** The replay buffer's marks replace the first byte of a request, and a new process could not tell them from input that nobody had parsed. The forged
gap made the request numbers wrap.

**Fix.** The header has the number of the first unparsed request, and only earlier requests can have a mark. A wrong magic number is erased before that number
passes it. A number, unlike an offset, needs no update when the input is compacted. An older gateway's buffer has no such number: its marks are trusted, but
only up to 2^62. The buffer's three checks now close the one connection.

**Test.** `TakesNoInputOfAClientForAMark`, `ReplyWithoutAPendingRequestIsAnError` and `test_forged_mark_in_the_input_does_not_end_a_restarted_gateway`.

**Cost.** A field at the end of the header, whose version stays 1, and one store per request; not measured. After a downgrade and another upgrade, a connection
whose oldest request stayed pending throughout can be closed.
