// Package coordinator is the process that holds a copy of the catalog and,
// while it leads, runs jobs and balancing. It is the I/O shell around the pure
// packages catalog, health, restore and balance.
//
// The leader (leader.go) hears the nodes' reports and sends them orders (session.go,
// orders.go). Its loop (loop.go) asks the pure packages what comes next, and commits that.
//
// Restores and backups run in the packages under jobs. job_calls.go hands them their requests, and
// job_host.go is all that they can ask of the leader. The other files each serve a few calls of the API.
//
// One lock guards the catalog and everything that the leader knows. It is never
// held across I/O, and work under it is cut into bounded pieces.
//
// The tests here use a leader with no log or network. Those in e2e run the whole process.
package coordinator
