# A resumed upload published the file's tail as the image

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. `curl --continue-at` got status 200 and an image of 5 of 8 MiB.

**Cause.** `Content-Range` was ignored, as was `Content-Encoding`. The check for other formats also lacked VHD, VDI, QED, bzip2, zip and tar.

**Fix.** All of these are refused.

**Test.** `UploadTest.PartOrEncodingOfAFileIsRefused`.

**Cost.** A raw disk that starts like one of those formats needs `raw=true`.
