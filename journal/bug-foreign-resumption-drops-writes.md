# Another client's resumption made a VM's writes vanish

**Found by** a model testing the gateway.

**Symptom.** A client with a grant for the disk resumed the attachment of another credential's gateway, and wrote once with the request number 2^62.
The VM's next 20 writes were acknowledged and none was logged, also after that grant was revoked.

**Cause.** Attachment ids are consecutive. The owner only acknowledges a request at or below the last applied number, and the gateway resumed without
learning that number.

**Fix.** The reply to an attachment carries the last applied number, also through a relay. A resumption closes the earlier connection, so the gateway sees every
foreign use at its next resumption. It fails the attachment with `EIO` unless the number lies between its last acknowledged and its last sent write. The bounds
and the verdict are in the replay buffer, so a restart changes neither.

The lower bound also detects a log that has lost acknowledged writes of that gateway unnoticed, as after three rollbacks. No node holds evidence of that.

**Still open.** A client with a grant for the disk can write under the number of a write that is in flight. The gateway's resends up to that number are then acknowledged
without being applied. That client could overwrite those blocks anyway, but the history lacks the writes. Unguessable low bits in each request number would close this. They were
not built: an older gateway that took such a connection over would send lower numbers, and lose every write, so they need a new version of the replay buffer.

**Rejected.** Binding the id to the credential: a relay presents the node's credential, older relays cannot forward the client's, and a gateway may restart with a new one.

**Tests.** `GatewayFailsIfAnotherClientRaisedItsRequestNumber`, `GatewayFailsIfTheOwnerLacksItsLastAcknowledgedWrite`,
`test_gateway_acknowledges_no_write_after_a_foreign_resumption`. Expected to fail: `ForeignResumptionDropsNoWriteThatIsInFlight`.

**Cost.** One more handshake reply, which older gateways ignore, and 24 bytes in the replay buffer's header, whose version stays. The check needs a new gateway,
owner and relay. Speed was not measured.
