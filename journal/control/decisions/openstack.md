# OpenStack gets a project per tenant, and Nova looks up export names

Date: 2027-01-10. Commit: 5f85443. Status: current.

**Problem.** A tenant of an OpenStack cloud must be able to stop a VM, rewind it with its own token and start it. Cinder cannot revert an attached volume, and a boot volume is always attached.
A restore in place replaces the named attachment, so the export name in Nova's database no longer opens. Stock Nova and os-brick have no handler for NBD on a Unix socket.

## Projects

| option | verdict |
|---|---|
| All volumes in one Varve project | A member's token would reach every tenant's disks, so no tenant could get one. |
| One project per OpenStack project | Chosen. Cinder needs an administrator's certificate. The API cannot move or clone a disk between projects, so transfers are refused, and each project uploads a Glance image itself. Publishing the image instead would expose private ones. |

## How Nova learns the new export name

| option | verdict |
|---|---|
| Use the plain name | Saved memory that resumes in a new process would write to the restored disk. |
| Refresh the attachment in Cinder | Nova does not call Cinder when it starts a stopped server. |
| A credential in `nova.conf` | No role reads all projects, except the administrator's. |
| A viewer's token per attachment | A project has at most 1,000 tokens, and a repeated `initialize_connection` cannot read the secret again. |
| A viewer's token per project, in the connection information | Chosen. Cinder keeps the secret in its table for drivers. A failed lookup falls back to the stored name, which the gateway refuses if it is stale. |
| The gateway resolves a disk to its host's valid attachment | Better, since compute hosts would need neither the token nor the API. The gateway has no such request. |

Nova skips the lookup while it migrates or resumes a guest. That left one hole: after a forced restore, a live migration gave the fenced guest a new, valid attachment.
Cinder cannot detect this, because its stored name is also stale after a legitimate restart. The source host can, so it checks the running domain's export names after the destination's have been fixed.

## Registration

Editing Nova's `VOLUME_DRIVERS` is lost at each upgrade, and `compute_driver` loads only modules under `nova.virt`, which a package in another directory cannot reliably extend.
So three programs register the drivers and call the stock `main`. Nova's disk class also needs a wrapper: it parses a Unix socket as a host without a name, and cannot format that again to detach the disk.

## Testing

CI runs only the checks of interfaces. A Debian root takes 3.5 min and needs `sudo`. Installing `python3-cinder` on the host would add 184 packages, among them the daemon `open-iscsi`, and upgrade systemd for `udev`.
So the script unpacks the missing packages into `build/` (20 s), and pytest loads none of their plugins.

The first plan was Cinder without Keystone, and Nova's classes called from the test. The whole stock cloud starts in 50 to 110 s on four shared cores, so the tests use that, with a stub only for Neutron.
It found three wrong guesses about Cinder:

- `volume.size` is not yet set in `manage_existing`, so the disk was not rounded up.
- The copy that a retype creates has its source's `multiattach`, so the disk was not shared. The driver now reads the volume type, and corrects the copy's field, which the volume adopts.
- The base driver's `driver_utils` had no namespace, which its table requires.

The suite takes over three minutes, so continuous integration runs only the interface checks.
