// Package replication runs many Raft groups in one process. Nodes use it for
// shards and coordinators for the catalog. Its user is called the owner.
//
// # Starting
//
// Open a Host before the rpc server starts serving. Host.Stored lists the
// replicas on disk with their States. Start each replica in one of three ways,
// none of which waits for the disk or the network:
//
//   - Host.Reopen, for a stored replica (a broken one too, to Destroy it).
//   - Host.Found, for a first member of a group, whose data is already durable.
//   - Host.Join, for a later member, which is empty until a snapshot fills it.
//
// Call Host.Admit once no other run seems to be at work under this name (see "Twins").
// Then call Group.Want with the group's record, and again whenever the record
// changes. Do so on every replica: it drives both membership and recovery.
// A replica is named by its group and its id, so two replicas of one group may
// share a host while one replaces the other.
//
// # Serving
//
// Group.Propose and Group.Read work on the leader only. A *NotLeaderError, ErrBusy,
// ErrStalled or ErrBadCommand means that the command was certainly not applied; ErrUnknown
// means that it may be, now or later. After Read returns, the machine holds
// every write acknowledged before Read was called. Read waits for no disk (confirm.go),
// even a stalled one (stall.go), and ReadRange seldom waits for a new leader's first commit (inherited.go).
// While stalled disks prevent an election, followers serve ReadRange too (leaderless.go).
// Group.ProposeIf makes a command depend on what the leader has read (premise.go).
//
// # Machines
//
// A Machine need not sync what it applies. The host calls Config.SyncData from
// time to time, and only then records an applied index and truncates the log.
// After a crash the commands since that index are applied again, in order, over
// data that may already hold some of them. They are never replayed across an
// Effect, which is how a machine changes its State, splits or merges. A machine
// that lives in memory implements Checkpointer instead.
//
// # Membership
//
// The leader stores the highest Want it is given in the group, then adds the new
// members as learners and fills them. Each then takes the place of a leaving voter
// by joint consensus, one pair at a time, so that a group with one voter in each of
// three zones can lose any zone at any step.
// Status.Settled reaches the Want's Gen once that is committed. Only then should
// the owner forget the leaving members and Destroy their replicas, which are not
// told of their removal. The owner replaces a Broken replica under a new id.
//
// # Members that hold only the log
//
// A first member may be founded before it has its data. It stores entries and votes
// in full, but serves nothing and sends no snapshot. It may hold the only copy of
// a write, so it can be elected; it then hands over as soon as another member has
// its log. Group.Fill gives it its data. So does a snapshot, which it asks for if
// Want.Snapshot says so or its log grows long. Neither costs it an entry or its vote.
// Until then it keeps its whole log, and the owner must not split or merge the group.
// A later member may be founded in the same way, with the first members and not among them. It is then sent the log from its
// beginning, or a snapshot if that is gone, and stays a learner until it has its data.
// A Checkpointer that has lost its checkpoint goes on as such a member: see Host.ReopenLogOnly.
// So does one that its group needs, and that has no room for what it has missed: see dataless.go.
//
// # Old disks
//
// A disk may have been rolled back while its process was down, taking votes and
// acknowledgements with it. So a voter that may have run before stays silent until
// it has had a Want and the other members' hosts have told it their terms and log
// positions. Those are the hosts in the member list with the highest Gen, minus
// Want.Gone. It then casts no vote in the highest term it heard, votes only for
// candidates whose logs reach the best position it heard, and campaigns only
// once its own log does. A replica that lacks what its leader knows it
// acknowledged becomes Broken. A learner has promised nothing, and skips all
// this if the entry that promotes it names its present run.
//
// While the owner cannot reach its authority on membership, it may give a Want that is Borrowed from a running
// member. Unless the disk is proven, every other member must then show that the members have not changed.
//
// A replica that stopped while installing a snapshot reopens empty, until that is
// resumed or another arrives. It keeps that snapshot's position, as its answer and as the least that
// it votes for. It tells the others that the position is committed.
//
// # Witnesses
//
// Waiting for every member would let one absent machine stop a group. So a host
// whose disk is proven not to be old waits only for the members that are live and not Broken.
//
// A host proves its disk with stamps. A stamp is a counter that the host syncs to its
// own disk and then to three of five other hosts, its witnesses. After a restart the
// disk is proven if the witnesses hold no stamp that it lacks. That takes answers
// from four, or from three that are sure: the disk lists the very runs that answer.
//
// While a zone is away a host takes a sixth witness, and a proof needs one answer more.
//
// A witness that restarts may be a clone, whose original still answers and has missed
// the later stamps. So three holders are enough for a stamp only while fewer than three
// listed runs lack it. A run leaves the list once a stamp that withdraws it is
// witnessed, or its successor shows that it has ended: by Config.LockID, or by the record
// of a clean stop. A list that can only hold its disk up is dropped by a restart: see Host.NeedsRestart.
//
// A commit or an election must therefore survive an old disk that is proven. It needs
// the promises of all three voters, or of two whose hosts have since had a stamp
// witnessed. While every member is present and keeps up (lateness.go), no witness is asked.
//
// The owner calls Host.SetCandidates, from which the host chooses its witnesses, and
// Host.Repaired once all its replicas have recovered. A host with too few candidates
// has no witnesses: its promises count at once, and after a restart it waits for
// every member. The folder model has the rules in Promela.
//
// # Twins
//
// Two runs may use one name, in turn or at once: a machine is cloned, or hangs and is started
// again from a snapshot. So each run has an epoch, and a host that has met a run refuses all
// earlier ones, durably. The members that a run asks, or else the witnesses that prove it,
// thereby shut its twin out before it votes. Members that join later learn the epochs from the
// roster. Reads need the same answers as commits, so that a twin cannot confirm them either.
//
// A witness that is rolled back forgets whom it refuses. So a run that may be a clone is proven by three only
// once their refusals are firm: each has since had a stamp of its own witnessed. And a witness says that its
// last run has ended only if its own witnesses hold no stamp that it lacks (ended.go).
//
// A run that is refused closes Host.Superseded. Its owner opens the Host again, and the new
// run recovers like any other. It makes itself known to nobody until Host.Admit, so the owner decides
// which of two twins works. Safety does not depend on that choice.
//
// A disk accounts for its own runs, and for all before its last repair. Any other run may have
// had other witnesses, so a disk is not proven if a member knows of one.
//
// # Appointed leaders
//
// A restore founds thousands of groups on each host, so a group may begin with no election and no message. Nobody can
// be elected in the term that every log starts in, since a candidate stands for a later one. The owner may therefore appoint
// a founder to lead that term. Only a Fresh one takes it up, so at most one run ever does, and it has every committed entry.
//
// Fresh founders of such a group store their records, show the appointed leader, and have no Raft node. Reads are
// confirmed as always, and need none. Anything else does: a write, a message, a new order, or trouble with the leader or
// the quorum. A follower then checks on the leader, and a leader tells the followers, so from then on the group is like any other.
//
// # Sleep
//
// If its Want allows that, a group that has lost its leader elects the next only when one is needed, and shows as Status.Asleep
// meanwhile (sleep.go). Any request wakes it, and Group.Wake also waits for the leader. It does not go back to sleep, since an idle leader costs nothing.
// After a restart, two hosts answer for all their unchanged groups in one exchange (settle.go).
//
// # Idle groups
//
// Groups do not tick. Hosts that share a group exchange small frames, and a group
// acts only on a request, a lagging member, or a change in a peer's liveness.
// Thousands never act at once (sweep.go). They take turns, those that requests wait for go first (turns.go), and the
// rest slow down on a host that is short of CPU (pace.go). No message is repeated while it is unread (receipts.go).
// A message that nothing waits for leaves with the next frame (notices.go).
// Clocks decide when to act, never whether an action is safe.
package replication
