# Windows that follow the measured delay

Date: 2027-01-10. Commit: a05eeecb. Status: current.

## Problem

A fixed bound on bytes in flight is a queue of seconds on a slow link or device, and too small for a fast one with a long round trip. The reads of recovered payloads [had such a bound](../../log/bugs/recovered-payloads-flood-connections.md).

## Decision

`AdaptiveWindow` scales the bytes that were in flight by the ratio of the target latency to the measured one. The target is the lowest latency plus a permitted queue delay.
