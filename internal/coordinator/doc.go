// Package coordinator is the process that holds a copy of the catalog and,
// while it leads, runs jobs and balancing. It is the I/O shell around the pure
// packages catalog, health, restore, cut and balance.
//
// The leader (leader.go) hears the nodes' reports and sends them orders (session.go,
// orders.go). Its loop (loop.go) asks the pure packages what comes next, and commits that.
//
// A restore passes through:
//
//	restore.go        check the request and the manifest, scatter the shards, open the job
//	restore_probe.go  meanwhile, have every node try the store
//	restore_run.go    write the plan, and hold the manifest for as long as the job runs
//	restore_files.go  give each node its shards' file entries
//	loop.go           seal, publish and finish, as package restore says
//
// A backup begins in backup.go, and backup_run.go takes it through backup_cut.go,
// backup_copy.go and backup_commit.go, or backup_sweep.go if an attempt is given up.
// The other files each serve a few calls of the API.
//
// One lock guards the catalog and everything that the leader knows. It is never
// held across I/O, and work under it is cut into bounded pieces.
//
// The tests here use a leader with no log or network. Those in e2e run the whole process.
package coordinator
