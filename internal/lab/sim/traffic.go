package sim

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// trafficReadTimeout bounds the wait for a paused or overloaded router.
	trafficReadTimeout = time.Second
	// startTimeMetric distinguishes the runs of a router, each of which counts from zero.
	startTimeMetric = "process_start_time_seconds"
)

var discardMetric = regexp.MustCompile(`^mist_(?:refusals|drops)_total\{reason="(\w+)"\}$`)

// trafficMeter sums what the routers say they have sent on their links, refused and dropped. What a router sends between its
// last reading and an exit is missing. It is safe for concurrent use.
type trafficMeter struct {
	mutex sync.Mutex
	runs  map[routerRun]routerCounts
}

type routerCounts struct {
	links report.Links
	// discards holds the refusals and drops by reason.
	discards map[string]int64
}

type routerRun struct {
	router    topology.RouterID
	startTime float64
}

// readRouters updates the counts of those routers that run on this machine and answer.
func (m *trafficMeter) readRouters(ctx context.Context, routers []*cluster.Router) {
	ctx, cancel := context.WithTimeout(ctx, trafficReadTimeout)
	defer cancel()
	var readers sync.WaitGroup
	for _, router := range routers {
		if _, err := router.ReadPID(); err != nil {
			continue
		}
		readers.Go(func() {
			if status, err := router.FetchStatus(ctx); err == nil {
				m.recordReading(router, status.Metrics)
			}
		})
	}
	readers.Wait()
}

func (m *trafficMeter) recordReading(router *cluster.Router, metrics map[string]float64) {
	var links report.Links
	for kind, link := range map[topology.LinkKind]*report.Traffic{topology.LinkRegional: &links.Regional, topology.LinkUplink: &links.Uplink, topology.LinkCore: &links.Core} {
		getCount := func(unit string) (count int64) {
			for _, level := range topology.Levels {
				count += int64(metrics[fmt.Sprintf("mist_link_sent_%s_total{link=%q,neighbor_level=%q}", unit, kind, level)])
			}
			return count
		}
		link.Bytes += getCount("bytes") + bottleneck.HeaderSize*getCount("packets")
		link.Packets += getCount("packets")
		link.Frames += getCount("frames")
	}
	discards := map[string]int64{}
	for name, count := range metrics {
		if match := discardMetric.FindStringSubmatch(name); match != nil {
			discards[match[1]] += int64(count)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runs == nil {
		m.runs = map[routerRun]routerCounts{}
	}
	m.runs[routerRun{router.ID, metrics[startTimeMetric]}] = routerCounts{links, discards}
}

func (m *trafficMeter) getTotal() (links report.Links, discards map[string]int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	discards = map[string]int64{}
	for _, run := range m.runs {
		links.Add(run.links)
		for reason, count := range run.discards {
			discards[reason] += count
		}
	}
	return links, discards
}
