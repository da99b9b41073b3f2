package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/lab/history"
)

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// listPhases returns every phase that has something to show, in time order.
func (r *Report) listPhases() []*Phase {
	var phases []*Phase
	addIfActive := func(phase *Phase) {
		if phase != nil && phase.Attempts+phase.Registrations > 0 {
			phases = append(phases, phase)
		}
	}
	addIfActive(r.Setup)
	for index := range r.Phases {
		phases = append(phases, &r.Phases[index])
	}
	addIfActive(r.Drain)
	addIfActive(r.RollCall)
	return phases
}

// table is a titled grid whose first row is its header.
type table struct {
	Title string
	Rows  [][]string
}

// addRow appends the tab-separated cells of a formatted line.
func (t *table) addRow(format string, arguments ...any) {
	t.Rows = append(t.Rows, strings.Split(fmt.Sprintf(format, arguments...), "\t"))
}

// buildTables returns the tables that the summary and the HTML page show.
func (r *Report) buildTables() []table {
	calls, cohorts := table{Title: "Calls"}, table{Title: "Cohorts"}
	delays, routers := table{Title: "Delays (ms)"}, table{Title: "Routers (CPU seconds / MiB resident)"}
	cohorts.addRow("phase\tcohort\tattempts\teligible\tring success\tworst window\twithin 20 s\tpost-dial p50 (ms)\tp99\tmax")
	calls.addRow("phase\tseconds\tattempts\tskipped\tconnected\trejected\tbusy\ttimed out\tconnected/s\teligible\tring success\tworst window\twithin 20 s\tslowest login (s)")
	delays.addRow("phase\tpost-dial p50\tp99\tmax\tring p50\tp99\tmax\tregistrations\tregister p50\tp99\tmax")
	routers.addRow("phase\tportal\trelay\tspine\tlighthouse\tCPU µs per call")
	for _, phase := range r.listPhases() {
		name, outcomes := safetext.Escape(phase.Name), phase.Outcomes
		if phase.Attempts > 0 {
			calls.addRow("%s\t%.1f\t%d\t%d\t%d\t%d\t%d\t%d\t%.0f\t%s\t%s", name, phase.DurationSeconds,
				phase.Attempts, phase.Skipped, outcomes.Connected, outcomes.Rejected, outcomes.Busy, outcomes.TimedOut,
				phase.ConnectedPerSecond, formatRingSuccess(phase.RingFigures), formatSlowestLogin(phase))
		}
		for _, cohortName := range slices.Sorted(maps.Keys(phase.Cohorts)) {
			cohort := phase.Cohorts[cohortName]
			cohorts.addRow("%s\t%s\t%d\t%s\t%s", name, safetext.Escape(cohortName), cohort.Attempts,
				formatRingSuccess(cohort.RingFigures), formatPercentiles(cohort.PostDialMilliseconds))
		}
		delays.addRow("%s\t%s\t%s\t%d\t%s", name, formatPercentiles(phase.PostDialMilliseconds), formatPercentiles(phase.RingMilliseconds),
			phase.Registrations, formatPercentiles(phase.RegisterMilliseconds))
		if cpu, rss := phase.RouterCPUSeconds, phase.RouterRSSBytes; rss.Sum() > 0 {
			routers.addRow("%s\t%.2f / %d\t%.2f / %d\t%.2f / %d\t%.2f / %d\t%.0f", name, cpu.Portal, rss.Portal>>20,
				cpu.Relay, rss.Relay>>20, cpu.Spine, rss.Spine>>20, cpu.Lighthouse, rss.Lighthouse>>20,
				phase.RouterCPUMicrosecondsPerCall)
		}
	}
	var tables []table
	handsets, killed := r.buildHandsetTables()
	for _, table := range []table{calls, r.buildOverloadTable(), handsets, killed, r.buildRegionTable(), r.buildHomeTable(), r.buildCutTable(), cohorts, delays, r.buildLinkTable(), routers} {
		if len(table.Rows) > 1 {
			tables = append(tables, table)
		}
	}
	return tables
}

func (r *Report) buildRegionTable() table {
	regions := table{Title: "Regions (attempts with a party there)"}
	regions.addRow("phase\tregion\teligible\tring success\tworst window\twithin 20 s")
	for _, phase := range r.Phases {
		if phase.Regions == nil {
			continue
		}
		name, each := safetext.Escape(phase.Name), phase.Regions.Each
		regions.addRow("%s\tlargest\t%s", name, formatRingSuccess(phase.Regions.Largest))
		regions.addRow("%s\tonly others\t%s", name, formatRingSuccess(phase.Regions.Others))
		worst := slices.MinFunc(slices.Sorted(maps.Keys(each)), func(a, b history.Region) int {
			return cmp.Compare(each[a].WorstWindowRingSuccess, each[b].WorstWindowRingSuccess)
		})
		if worst != history.LargestRegion {
			regions.addRow("%s\tworst (%d)\t%s", name, worst, formatRingSuccess(each[worst]))
		}
	}
	return regions
}

func (r *Report) buildLinkTable() table {
	links := table{Title: "Traffic per attempt (bytes / packets / frames)"}
	links.addRow("phase\taccess\tregional\tuplink\tcore")
	for _, phase := range r.Phases {
		if phase.Links.Access.PacketsPerAttempt == 0 {
			continue
		}
		row := []string{safetext.Escape(phase.Name)}
		for _, traffic := range phase.Links.listTraffic() {
			cell := fmt.Sprintf("%.0f / %.1f", traffic.BytesPerAttempt, traffic.PacketsPerAttempt)
			if traffic.Frames > 0 {
				cell += fmt.Sprintf(" / %.1f", traffic.FramesPerAttempt)
			}
			row = append(row, cell)
		}
		links.Rows = append(links.Rows, row)
	}
	return links
}

// Print writes the readable summary. The verdicts of the checker and the audit print themselves.
func (r *Report) Print(output io.Writer) {
	for _, table := range r.buildTables() {
		fmt.Fprintln(output, table.Title)
		writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
		for _, row := range table.Rows {
			fmt.Fprintln(writer, strings.Join(row, "\t")+"\t")
		}
		_ = writer.Flush() // As with fmt.Print, a failed write to a terminal has no remedy.
		fmt.Fprintln(output)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(output, "WARNING", safetext.Escape(warning))
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(output, "FAILURE", safetext.Escape(failure))
	}
}

func formatRingSuccess(figures RingFigures) string {
	if figures.Eligible == 0 {
		return "0\t-\t-\t-"
	}
	return fmt.Sprintf("%d\t%s\t%s\t%s", figures.Eligible, formatShare(figures.RingSuccess), formatShare(figures.WorstWindowRingSuccess), formatShare(figures.LateRingSuccess))
}

// formatSlowestLogin rounds up, so that a figure just above a limit never prints as the limit.
func formatSlowestLogin(phase *Phase) string {
	if phase.SlowestLoginMilliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", math.Ceil(phase.SlowestLoginMilliseconds/10)/100)
}

// formatShare rounds down, so that a figure just below a target never prints as the target.
func formatShare(share float64) string {
	return fmt.Sprintf("%.3f%%", math.Floor(share*1e5+1e-9)/1e3)
}

func formatPercentiles(percentiles Percentiles) string {
	if percentiles == (Percentiles{}) {
		return "-\t-\t-"
	}
	return fmt.Sprintf("%.1f\t%.1f\t%.1f", percentiles.P50, percentiles.P99, percentiles.Max)
}
