# An older node ignored a command's new options

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing upgrades. With three nodes of de1f7e8 left, `disk restore --snapshot absent --as NAME` copied the current state, and `disk create --max-iops` set no limit.

**Cause.** A command selected any node, and protobuf skips unknown fields.

**Fix.** The hello states the node's release. A table of the fields that versions 2 and 3 know selects a node that knows all of a request's; any field outside the table needs version 4, so a new one cannot be forgotten. Nodes now refuse unknown fields themselves.

**Test.** `AdminClientTest.SendsAChangeOnlyToANodeThatKnowsAllItsFields`, `RequestFieldsTest.NodeRefusesAFieldOfALaterRelease`.

**Cost.** During an upgrade, such requests go only to upgraded nodes.
