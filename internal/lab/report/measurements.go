package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Measurements is what one process of a run knows beyond the history's calls. Its fields are those of a Report.
type Measurements struct {
	RouterCount int      `json:"router_count,omitempty"`
	Audit       *Audit   `json:"audit,omitempty"`
	Warnings    []string `json:"warnings,omitempty"`
	Failures    []string `json:"failures,omitempty"`
	// Phases starts with the setup.
	Phases []PhaseMeasurements `json:"phases"`
}

// PhaseMeasurements holds the measured fields of a Phase. Links has only counts.
type PhaseMeasurements struct {
	Skipped               int                `json:"skipped,omitempty"`
	RouterCPUSeconds      Levels[float64]    `json:"router_cpu_seconds,omitzero"`
	RouterRSSBytes        Levels[int64]      `json:"router_rss_bytes,omitzero"`
	PushGatewayCPUSeconds float64            `json:"push_gateway_cpu_seconds,omitempty"`
	RouterDiscards        map[string]int64   `json:"router_discards,omitempty"`
	Links                 Links              `json:"links,omitzero"`
	Generator             map[string]float64 `json:"generator,omitempty"`
}

func (b *Builder) addEncodedMeasurements(text string) {
	var added Measurements
	if err := json.Unmarshal([]byte(text), &added); err != nil {
		added = Measurements{Failures: []string{fmt.Sprint("a measurements event is malformed: ", err)}}
	}
	b.measurements = append(b.measurements, added)
}

// AddMeasurements adds those of several processes. Of each figure in Phase.Generator that is a maximum or a mean, it keeps the largest.
func (r *Report) AddMeasurements(all ...Measurements) {
	phases := []*Phase{r.Setup}
	for index := range r.Phases {
		phases = append(phases, &r.Phases[index])
	}
	for _, added := range all {
		r.RouterCount = max(r.RouterCount, added.RouterCount)
		r.Warnings, r.Failures = slices.Concat(r.Warnings, added.Warnings), slices.Concat(r.Failures, added.Failures)
		if added.Audit != nil {
			sum := *added.Audit
			if r.Audit != nil {
				sum = Audit{sum.Routers + r.Audit.Routers, sum.Findings + r.Audit.Findings}
			}
			r.Audit = &sum
		}
		for index, phase := range phases[:min(len(phases), len(added.Phases))] {
			if phase != nil {
				phase.addMeasurements(&added.Phases[index])
			}
		}
	}
}

func (p *Phase) addMeasurements(added *PhaseMeasurements) {
	p.Skipped += added.Skipped
	p.PushGatewayCPUSeconds += added.PushGatewayCPUSeconds
	p.SetRouterUsage(addLevels(p.RouterCPUSeconds, added.RouterCPUSeconds), addLevels(p.RouterRSSBytes, added.RouterRSSBytes))
	p.addLinks(added.Links)
	if p.Generator == nil {
		p.RouterDiscards, p.Generator = map[string]int64{}, map[string]float64{}
	}
	for reason, count := range added.RouterDiscards {
		p.RouterDiscards[reason] += count
	}
	for name, value := range added.Generator {
		if strings.HasPrefix(name, "max_") || strings.HasPrefix(name, "mean_") {
			p.Generator[name] = max(p.Generator[name], value)
		} else {
			p.Generator[name] += value
		}
	}
}

func addLevels[T int64 | float64](a, b Levels[T]) Levels[T] {
	return Levels[T]{a.Portal + b.Portal, a.Relay + b.Relay, a.Spine + b.Spine, a.Lighthouse + b.Lighthouse}
}
