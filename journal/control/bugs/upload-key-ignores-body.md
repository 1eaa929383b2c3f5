# An upload with a used key and another body was confirmed

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. Both bodies had one length, and the image kept the first.

**Cause.** The request's digest covered only the length.

**Fix.** The record has the body's SHA-256, and a repetition's body is compared with it.

**Test.** `UploadTest.KeyIsRefusedForAnotherBodyOfTheSameLength`.

**Cost.** An upload with a key is hashed, and its repetition is read to the end, unless the request has `sha256`.
