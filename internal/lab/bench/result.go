package bench

import "math"

// The figures that goals name. internal/lab/README.md defines these and the others.
const (
	wallSeconds            = "seconds"
	floorRatio             = "floor_ratio"
	allTablesRatio         = "all_tables_ratio"
	halfTablesShare        = "half_tables_share"
	timeLeftError          = "time_left_error"
	cpuPerGB               = "cpu_seconds_per_gb"
	nodeGBPerSecond        = "node_gb_per_second"
	rcloneRatio            = "rclone_ratio"
	nodePeakMB             = "node_peak_mb"
	coordinatorPeakMB      = "coordinator_peak_mb"
	plannerPeakMB          = "planner_peak_mb"
	coordinatorCores       = "coordinator_cores"
	idleNodeCores          = "idle_node_cores"
	failoverSeconds        = "failover_seconds"
	takeoverSeconds        = "takeover_seconds"
	restartSeconds         = "restart_seconds"
	oneTableSeconds        = "one_table_seconds"
	slowestStatus          = "slowest_status_seconds"
	peakDiskRatio          = "peak_disk_ratio"
	clientErrors           = "client_errors"
	clientStalls           = "client_stalls"
	clientP99OverAllowed   = "client_p99_over_allowed"
	clientP99OverCompacted = "client_p99_over_compacted"
	firstRatio             = "first_ratio"
	limitError             = "limit_error"
	orderRatio             = "order_ratio"
	recoverySeconds        = "recovery_seconds"
	receivedCopies         = "received_copies"
	namedNodes             = "named_nodes"
	clientP99OverIdle      = "client_p99_over_idle_ms"
	restShare              = "rest_share"
	clientP50Ratio         = "client_p50_ratio"
	putP99Ratio            = "put_p99_ratio"
	peersSuspected         = "peers_suspected"
	smallShards            = "small_shards"
	replicaSkew            = "replica_skew"
	leaderSkew             = "leader_skew"
	peerShare              = "peer_share"
	repeatedShare          = "loaded_twice_share"
	stalledNodes           = "stalled_nodes"
	tailSeconds            = "tail_seconds"
	byteSkew               = "byte_skew"
)

// Result is what one run measured.
type Result struct {
	Scenario string  `json:"scenario"`
	Policy   string  `json:"policy"`
	Seed     uint64  `json:"seed"`
	Scale    float64 `json:"scale"`

	Nodes  int   `json:"nodes"`
	Tables int64 `json:"tables"`
	Files  int64 `json:"files"`
	Bytes  int64 `json:"bytes"` // stored, of one copy

	Seconds         float64  `json:"seconds"`       // from the submit until success
	FloorSeconds    *float64 `json:"floor_seconds"` // nil with no caps
	CPUSecondsPerGB float64  `json:"cpu_seconds_per_gb"`

	// Verified means that the job succeeded, every key read back, and no promise was found broken.
	Verified bool     `json:"verified"`
	Problems []string `json:"problems,omitempty"`
	Named    []string `json:"named_nodes,omitempty"` // by the job, as slow, absent or added

	Figures  map[string]float64 `json:"figures"`
	Goals    []Verdict          `json:"goals"`
	Timeline []Sample           `json:"timeline,omitempty"`
}

// Sample is the progress of a restore at one moment.
type Sample struct {
	Seconds       float64 `json:"seconds"`
	TablesDone    int64   `json:"tables_done"`
	BytesDone     int64   `json:"bytes_done"`
	StoreBytes    int64   `json:"store_bytes"`              // of objects, sent by the store
	ReceivedBytes int64   `json:"received_bytes,omitempty"` // through the nodes' links
	SecondsLeft   float64 `json:"seconds_left"`             // as the job estimated; negative if it could not
	Bottleneck    string  `json:"bottleneck,omitempty"`
}

// Verdict is a goal and how the run did. A goal whose figure could not be measured is not met.
type Verdict struct {
	Goal
	Value *float64 `json:"value"`
	Met   bool     `json:"met"`
}

// set records a figure, unless it has no value, as when it is a ratio to zero.
func (r *Result) set(figure string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.Figures[figure] = value
	}
}

// note records a broken promise or a wrong answer.
func (r *Result) note(problem error) {
	if problem != nil {
		r.Problems = append(r.Problems, problem.Error())
	}
}

// judge completes a result whose checks have all been made.
func (r *Result) judge(goals []Goal) {
	r.Verified = len(r.Problems) == 0
	r.set(wallSeconds, r.Seconds)
	r.set(cpuPerGB, r.CPUSecondsPerGB)
	r.Goals = []Verdict{}
	for _, goal := range goals {
		verdict := Verdict{Goal: goal}
		if value, ok := r.Figures[goal.Figure]; ok {
			verdict.Value = &value
			verdict.Met = r.Verified && (value == goal.Limit || value > goal.Limit == goal.AtLeast)
		}
		r.Goals = append(r.Goals, verdict)
	}
}
