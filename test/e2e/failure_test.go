package e2e

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/process/local"
)

// explainFailure keeps the cluster's own account of itself beside its logs. It also prints a little of both, since CI keeps no files.
func (o *operator) explainFailure(cluster *local.Cluster) {
	last := *o
	var cancel func()
	last.ctx, cancel = context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var whole string
	for _, c := range []*command{last.start("status"), last.start("nodes"), last.start("jobs", "--json"), last.start("shards")} {
		c.status()
		output := c.stdout.String() + c.stderr.String()
		o.Logf("%s:\n%.1500s", c.args[0], output)
		whole += output
	}
	if err := os.WriteFile(filepath.Join(o.work, "status.txt"), []byte(whole), 0o600); err != nil {
		o.Log(err)
	}
	for _, p := range cluster.Processes() {
		log, _ := os.ReadFile(cluster.LogFile(p.Name)) // it may never have started
		for _, line := range lastWarnings(string(log), 4) {
			o.Logf("%.400s", line)
		}
	}
}

var loggedWarning = regexp.MustCompile(`.*"level":"(?:WARN|ERROR)","msg":"([^"]*).*`)

// lastWarnings returns a log's last few warnings and errors that have different messages.
func lastWarnings(log string, count int) (lines []string) {
	seen := map[string]bool{}
	for _, match := range slices.Backward(loggedWarning.FindAllStringSubmatch(log, -1)) {
		if line, message := match[0], match[1]; !seen[message] && len(lines) < count {
			seen[message], lines = true, slices.Insert(lines, 0, line)
		}
	}
	return lines
}
