# Another client's resumption made a VM's writes vanish

Date: 2027-01-09. Commit: f86f306. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** A client with a grant for the disk resumed the attachment of another credential's gateway, and wrote once with the request number 2^62.
The VM's next 20 writes were acknowledged and none was logged, also after that grant was revoked.

**Cause.** Attachment ids are consecutive. The owner only acknowledges a request at or below the last applied number, and the gateway resumed without
learning that number.

**Fix.** The reply to an attachment carries the last applied number, also through a relay. A resumption closes the earlier connection, so the gateway sees every
foreign use at its next resumption. It fails the attachment with `EIO` unless the number lies between its last acknowledged and its last sent write. The bounds
and the verdict are in the replay buffer, so a restart changes neither.

The lower bound also detects a log that has lost acknowledged writes of that gateway unnoticed, as after three rollbacks. No node holds evidence of that.

That left writes in flight: another client could write under their numbers, and the gateway's resends were then only acknowledged. So a resumption now needs a secret,
which the owner derives from the attachment id and a random key in the disk's record. Every later owner derives the same, and the log and the heads are unchanged. The id
tells whether it has a secret, so the attachments of older gateways still resume without one. They, and all attachments of an older owner, have only the first check.

**Rejected.** Binding the id to the credential: a relay presents the node's credential, and a gateway may restart with a new one. Unguessable request numbers: an older gateway that
took over would lose every write. An encrypted id, which older gateways could keep: an older owner would refuse it after a takeover.

**Tests.** `ForeignResumptionDropsNoWriteThatIsInFlight`, `test_attachment_is_not_resumed_without_its_secret`. With a stolen secret: `GatewayFailsIfAnotherClientRaisedItsRequestNumber`,
`GatewayFailsIfTheOwnerLacksItsLastAcknowledgedWrite`, `test_gateway_acknowledges_no_write_after_a_foreign_resumption`.

**Cost.** One more option and two more replies in a handshake, 32 bytes in the replay buffer's header, whose version stays, and 10 in the disk's record. An attachment with a secret
cannot resume through an older relay, and waits if a gateway of an older release takes its connection over. An ownership has 2^30 ids instead of 2^32. Speed was not measured.
