package importer

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

func TestRowsThatEndInABareCRAreNotSetAsideAsOne(t *testing.T) {
	for _, quoting := range []records.Quoting{records.None, records.Backslash} {
		o := keyedBy("id")
		o.Columns.Value, o.Columns.Quoting = "v", quoting
		_, err := importTable(t, stream(strings.NewReader("id\tv\n1\ta\n2\tb\r3\tc\r4\td\n5\te\n")), settingAside(t, o))
		wantError(t, err, "CR", "may be several")

		o = settingAside(t, o)
		wantTable(t, stream(strings.NewReader("id\tv\n1\ta\rb\n2\r\n3\tc\n")), o, map[string]string{"1": "a\rb", "3": "c"})
		wantBadRows(t, o.BadRows, `"text":"2\\r\\n"`)
	}
}
