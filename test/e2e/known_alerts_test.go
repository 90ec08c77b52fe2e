package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/tooltest"
)

// The cluster "main" dies after a minute, and its standby goes on.
const deadBesideStandby = `
rule_files: [%q]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="longshore",cluster="main",instance="a"}', values: 1 1 0+0x10}
      - {series: 'longshore_coordinator_leading{job="longshore",cluster="main",instance="a"}', values: 1 1 stale}
      - {series: 'up{job="longshore",cluster="standby",instance="b"}', values: 1+0x12}
      - {series: 'longshore_coordinator_leading{job="longshore",cluster="standby",instance="b"}', values: 1+0x12}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LongshoreNoCoordinatorLeads",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
`

func TestADeadClusterRaisesACriticalAlertBesideItsStandby(t *testing.T) {
	promtool, scenario := tooltest.Find(t, "promtool"), filepath.Join(t.TempDir(), "scenario.yml")
	rules, err := filepath.Abs("../../monitoring/alerts.yml")
	if err == nil {
		err = os.WriteFile(scenario, fmt.Appendf(nil, deadBesideStandby, rules), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", scenario).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.Expect(t, "A standby silences the critical alert for a dead cluster", `got: ?nil`, err)
}
