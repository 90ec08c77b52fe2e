package units

import "testing"

func TestParse(t *testing.T) {
	for text, want := range map[string]int64{
		"0": 0, "4096": 4096, "64MiB": 64 << 20, "4GB": 4e9, "1.5 GB": 15e8, "36TB": 36e12, "0.2MB": 2e5, "256mib": 256 << 20,
	} {
		if got, err := ParseSize(text); got != want || err != nil {
			t.Errorf("ParseSize(%q) = %d, %v; want %d", text, got, err, want)
		}
		if got, err := ParseRate(text + "/s"); got != want || err != nil {
			t.Errorf("ParseRate(%q) = %d, %v; want %d", text+"/s", got, err, want)
		}
	}
	for _, text := range []string{"", "MB", "-1", "1,5GB", "0.5", "10MB/s", "10 furlongs", "9EiB", "99999EB", "1e3"} {
		if got, err := ParseSize(text); err == nil {
			t.Errorf("ParseSize(%q) = %d; want an error", text, got)
		}
	}
}

func TestFormat(t *testing.T) {
	for _, c := range [][2]string{
		{Size(0), "0 B"}, {Size(999), "999 B"}, {Size(15e8), "1.50 GB"}, {Size(-2e4), "-20.0 kB"},
		{BinarySize(256 << 20), "256 MiB"}, {Rate(1e7), "10.0 MB/s"}, {Count(64000), "64,000"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}

func TestNoNodeIsGivenAnothersTrouble(t *testing.T) {
	for want, byNode := range map[string]map[string]string{
		"denied (on a, b)":                  {"b": "denied", "a": "denied"},
		"denied (on a, c; also held up: b)": {"a": "denied", "b": "disk full", "c": "denied"},
	} {
		if got := FirstTrouble(byNode); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
