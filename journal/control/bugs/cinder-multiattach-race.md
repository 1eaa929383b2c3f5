# Concurrent multiattach operations left a host unfenced, or revoked a used export

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the API.

**Symptom.** With Cinder's own code, 23 and 9 of 30 rounds failed.

**Cause.** The driver counted Cinder's rows, which Cinder changes outside the driver's lock.

**Fix.** The driver adds an id to each connector, which Cinder stores, and records under its lock when an id begins and ends (`connection_users.py`). Cinder does not tell a driver its row, so a beginning names every row that has no connector yet. Existing connectors get ids when `cinder-volume` starts.
Rejected: a counter, which a repeated call changes twice. A label, which tenants can change. The volume's admin metadata, which Cinder overwrites as a whole.

A model testing this fix showed that an id must end only after its fencing: a failed detachment had left a running server uncounted.

**Tests.** `test_server_whose_detachment_has_failed_stays_a_user`, `test_host_is_fenced_when_its_users_detach_together`, `test_export_stays_for_a_user_whose_connector_is_not_stored_yet`, `test_evacuation_fences_a_host_whose_connection_was_initialized_twice`.

**Cost.** About two rows per attachment in Cinder's table `driver_initiator_data`, from which a driver cannot delete.
