# One library per directory

Date: 2027-01-10. Commit: 7c48f12. Status: current.

**Problem.** The top-level layers depended one way, but `store/{client,stripe}`, `store/{engine,index,pack}`, `store/{server,repair,stripe}` and `disk/{io,fold,ownership,operations}` included each other.
Work that was divided by directory still collided, and `gc` linked all of `disk` for one header.

**Evidence.** At the level of files there was only one cycle across directories: `inventory_publisher`, `store_service`, `stripe_repairer` and `fragment_decoder`. So the files were fine, and their grouping was wrong.
Moving 81 units gave 46 libraries without a cycle, and left the digests of 12 simulator seeds unchanged.

| option | decision |
|---|---|
| top-level `cluster`, `placement`, `engine` and `catalog` | Not chosen. A directory's top level is its namespace, so that renames symbols in most files, and gives no further separation. They are `meta/cluster`, `store/placement`, `store/engine` and `disk/catalog`. |
| let the linker find calls into a higher layer | It cannot see header-only use, and CMake accepts cycles of static libraries. `scripts/check-layout` reads the includes instead. |
| declare every direct dependency | A library may include what its dependencies may, so each list has one to four names. |

The chain of libraries is now 22 deep, and CMake made each `protoc` wait until its library's dependencies were linked. Each library's schemas therefore have a target of their own.

**Left for a redesign.** `history` depends on `store/client` for `ObjectWriter`. `control` holds the controller, the handlers and their client. Repair of stripes is in `store/server` because of the cycle above.
