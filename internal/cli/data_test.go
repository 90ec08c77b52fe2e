package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestDataCommands(t *testing.T) {
	cluster := routetest.Start(t, map[string]*routetest.Table{
		"t":       {ID: 1, State: "ready", Pairs: map[string]string{}},
		"empty":   {ID: 2, State: "ready"},
		"loading": {ID: 3, State: "restoring"},
	})
	binary := `{"table":"t","key_base64":"AP8=","value_base64":"/wo="}` + "\n"
	exported := `{"table":"empty"` + "\t\t \t\t  \t   \t\t \t}\n" +
		strings.Replace(binary, "}", "\t \t\t \t\t\t\t\t \t  \t \t\t \t   \t  \t    \t      \t\t \t\t  \t   \t \t\t}", 1)
	for _, step := range []struct {
		args, stdin    string
		status         int
		stdout, stderr string // all of stdout, and a part of stderr
	}{
		{args: "put t k v"},
		{args: "get t k", stdout: "v\n"},
		{args: "put t AP8= --base64 --file -", stdin: "\xff\n"},
		{args: "get t AP8= --base64 --raw", stdout: "\xff\n"},
		{args: "get t AP8= --base64 --json", stdout: binary},
		{args: "scan t", stdout: `\x00\xff` + "\t" + `\xff\n` + "\nk\tv\n"},
		{args: "scan t --prefix k", stdout: "k\tv\n"},
		{args: "scan t --limit 1 --json", stdout: binary},
		{args: "delete t k"},
		{args: "export --allow-partial", stdout: exported, stderr: `"loading"`},
		{args: "tables --tables t --json", stdout: `{"name":"t","id":1,"stored_id":1,"version":0,"state":"ready","keys":1,"bytes":0,"checksum":"0000000000000000"}` + "\n"},
		{args: "get t k", status: 1, stderr: "no such key"},
		{args: "get absent k", status: 1, stderr: "no such table"},
		{args: "get loading k", status: 1, stderr: "being restored"},
		{args: "export --tables loading", status: 1, stdout: `{"export_failed":"the lines above are not all of the data"}` + "\n", stderr: "being restored"},
		{args: "put t k --file -", stdin: strings.Repeat("x", backup.MaxValue+1), status: 1, stderr: "16.0 MiB"},
		{args: "put t k", status: 2, stderr: "--file"},
		{args: "put t k v --if-absent --if-value v", status: 2, stderr: "if-absent"},
		{args: "get t a b --raw", status: 2, stderr: "one key"},
		{args: "batch t put k", status: 2, stderr: "2 arguments"},
		{args: "batch t set k v", status: 2, stderr: "not a step"},
		{args: "get t ? --base64", status: 2, stderr: "base64"},
		{args: "scan t --prefix a --start b", status: 2, stderr: "prefix"},
		{args: "plan nowhere --nodes 2", status: 2, stderr: "--nodes"},
	} {
		var stdout, stderr bytes.Buffer
		args := append(strings.Fields(step.args), "--cluster", cluster.Folders.ClientDir)
		status := Run(t.Context(), args, strings.NewReader(step.stdin), &stdout, &stderr)
		if status != step.status || stdout.String() != step.stdout || !strings.Contains(stderr.String(), step.stderr) {
			t.Errorf("%s: status %d, stdout %q, stderr %q", step.args, status, &stdout, &stderr)
		}
	}
}
