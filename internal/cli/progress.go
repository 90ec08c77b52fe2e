package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

// progress shows how a job is going.
type progress interface {
	// show is given the last known state, and the cause if the cluster has since stopped answering.
	show(job *api.Job, outage error, now time.Time)
	close()
}

// newProgress returns a bar if out is a terminal, and otherwise plain lines.
func newProgress(out io.Writer) progress {
	if !isTerminal(out) || os.Getenv("TERM") == "dumb" {
		return &progressLines{out: out, warned: warned{}}
	}
	return &progressBar{out: out, warned: warned{}, width: func() int {
		width, _, _ := term.GetSize(int(out.(*os.File).Fd()))
		return cmp.Or(max(width, 0), 80)
	}}
}

func fractionDone(job *api.Job) float64 {
	if job.Bytes <= 0 {
		return min(1, float64(job.TablesDone)/float64(max(1, job.Tables)))
	}
	return min(1, max(0, float64(job.BytesDone)/float64(job.Bytes)))
}

func describeProgress(job *api.Job) string {
	text := fmt.Sprintf("%3d%%  %s of %s, %s of %s", int(100*fractionDone(job)),
		units.Size(job.BytesDone), units.Size(job.Bytes), units.Count(job.TablesDone), counted(job.Tables, "table"))
	if job.TablesFailed > 0 {
		text += fmt.Sprintf(" (%s failed)", units.Count(job.TablesFailed))
	}
	if job.ReadySeconds > 0 && job.LateReplicas > 0 {
		text += ", " + counted(job.LateReplicas, "late replica") + " to load"
	}
	if job.Groups > 0 {
		text += ", " + describeGroups(job)
	}
	return text
}

// stoppage says why a job is not moving or is bound to fail, or is empty.
func stoppage(job *api.Job, outage error) string {
	switch {
	case outage != nil:
		return "the cluster is unavailable to this command, which is waiting for it: " + strings.TrimPrefix(describe(outage), "unavailable: ")
	case job.State == api.JobPaused:
		return "paused: " + printable(job.Reason)
	case !job.Ended():
		return printable(job.Reason)
	}
	return ""
}

// describeActivity says how fast a job is moving and what holds it up.
func describeActivity(job *api.Job, outage error) string {
	if text := stoppage(job, outage); text != "" {
		return text
	}
	if job.Phase == "wait" {
		return "waits for its next point"
	}
	if step := standbySteps[job.Phase]; step != "" && job.Following != nil {
		return cmp.Or(printable(job.Bottleneck), step)
	}
	text := printable(cmp.Or(job.Phase, job.State)) + ": " + describePace(job)
	if job.Bottleneck != "" {
		text += "; " + printable(job.Bottleneck)
	}
	return text
}

// warned holds the warnings that have been shown, so that each is shown once.
type warned map[string]bool

// news returns a line for each of the job's warnings that has not been shown.
func (w warned) news(job *api.Job) (lines string) {
	for _, warning := range job.Warnings {
		if !w[warning] {
			w[warning] = true
			lines += "Warning: " + printable(warning) + "\n"
		}
	}
	if job.Reload != nil && !w["reload"] {
		w["reload"] = true
		lines += "Note: " + describeReload(job.Reload) + ".\n"
	}
	return lines
}

// progressLines suits a log. It writes a line when the job stops or goes on, and otherwise at
// intervals that grow with the job's age, so that four hours make a few hundred lines.
type progressLines struct {
	out      io.Writer
	last     time.Time
	warned   warned
	stoppage string
}

func (p *progressLines) show(job *api.Job, outage error, now time.Time) {
	_, _ = io.WriteString(p.out, p.warned.news(job))
	interval := min(max(2*time.Second, time.Duration(job.Seconds/20)*time.Second), time.Minute)
	stopped := stoppage(job, outage)
	if stopped != "" {
		interval = time.Minute
	}
	if stopped == p.stoppage && now.Sub(p.last) < interval {
		return
	}
	p.last, p.stoppage = now, stopped
	_, _ = fmt.Fprintf(p.out, "%6s %s; %s\n", span(job.Seconds), describeProgress(job), describeActivity(job, outage))
}

func (p *progressLines) close() {}

// progressBar redraws two lines in place. A reason for stopping is also left above them in full.
type progressBar struct {
	out      io.Writer
	width    func() int
	drawn    bool
	warned   warned
	stoppage string
}

func (p *progressBar) show(job *api.Job, outage error, _ time.Time) {
	frame := p.erase() + p.warned.news(job)
	if stopped := stoppage(job, outage); stopped != p.stoppage {
		if p.stoppage = stopped; stopped != "" {
			frame += stopped + "\n"
		}
	}
	width, text := p.width()-1, describeProgress(job)
	if cells := min(40, width-55); cells >= 10 {
		full := int(float64(cells) * fractionDone(job))
		text = "[" + strings.Repeat("=", full) + strings.Repeat(" ", cells-full) + "] " + text
	}
	// Wrapping is off for the two lines, as erase must know their height whatever they hold.
	_, _ = fmt.Fprintf(p.out, "%s\x1b[?7l%.*s\n%.*s\x1b[?7h", frame, width, text, width, describeActivity(job, outage))
	p.drawn = true
}

func (p *progressBar) erase() string {
	if !p.drawn {
		return ""
	}
	p.drawn = false
	return "\r\x1b[A\x1b[J"
}

func (p *progressBar) close() { _, _ = io.WriteString(p.out, p.erase()) }
