package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	concurrentRequestCount = 64
	// maxListedNeighbors keeps a problem on one line.
	maxListedNeighbors = 3

	attachmentsMetric = "mist_attachments"
	bindingsMetric    = "mist_registry_bindings"
)

// Router is one router of a Network.
type Router struct {
	// Name and Level are those of the topology. If Name is empty, the router's report supplies both.
	Name         string         `json:"name"`
	Level        topology.Level `json:"level,omitzero"`
	AdminAddress string         `json:"admin_address"`
	// HomeName is the home of a regional spine or lighthouse in the topology.
	HomeName string `json:"home_name,omitempty"`
	// GroupName and IsRetiring are those of the topology.
	GroupName  string `json:"group_name,omitempty"`
	IsRetiring bool   `json:"retiring,omitempty"`
	// Report is nil if the router did not answer.
	Report   *Report  `json:"report"`
	Problems []string `json:"problems,omitempty"`
}

// Network is the state of a set of routers.
type Network struct {
	Routers []*Router `json:"routers"`
	// TopologyVersion is the highest that a router reports.
	TopologyVersion uint64 `json:"topology_version"`
	ProblemCount    int    `json:"problem_count"`
	// EndpointFailures is the result of CheckEndpoints.
	EndpointFailures []reachability.Failure `json:"endpoint_failures,omitempty"`
}

// CheckEndpoints adds the problems of endpoints, as this machine sees them.
func (n *Network) CheckEndpoints(ctx context.Context, endpoints []reachability.Endpoint) {
	n.EndpointFailures = reachability.ListFailures(ctx, endpoints)
	n.ProblemCount += len(n.EndpointFailures)
}

// FetchNetwork fetches the report of every router, and lists what needs an operator's attention.
func FetchNetwork(ctx context.Context, routers []*Router, now time.Time) *Network {
	var requests errgroup.Group
	requests.SetLimit(concurrentRequestCount)
	for _, router := range routers {
		requests.Go(func() error { router.fetchReport(ctx); return nil })
	}
	_ = requests.Wait() // Each router records its own error.
	network := &Network{Routers: routers}
	reportsByVersion := map[uint64]*Report{}
	replicaCounts, hasLeader := map[topology.GroupID]int{}, map[topology.GroupID]bool{}
	for _, router := range routers {
		if report := router.Report; report != nil {
			network.TopologyVersion = max(network.TopologyVersion, report.TopologyVersion)
			if report.TopologyRevision != "" {
				reportsByVersion[report.TopologyVersion] = cmp.Or(reportsByVersion[report.TopologyVersion], report)
			}
			if report.Level == topology.Lighthouse {
				replicaCounts[report.Group]++
				hasLeader[report.Group] = hasLeader[report.Group] || report.Leader
			}
		}
	}
	for _, router := range routers {
		if report := router.Report; report != nil {
			router.Problems = report.listProblems(network.TopologyVersion, now)
			if other := reportsByVersion[report.TopologyVersion]; report.TopologyRevision != "" && report.TopologyRevision != other.TopologyRevision {
				router.Problems = append(router.Problems, fmt.Sprintf("its topology version %d differs from that of %s: two copies of the authority have signed", report.TopologyVersion, other.Name))
			}
			// Only the reports of the whole group show that none of its members leads.
			if report.Level == topology.Lighthouse && replicaCounts[report.Group] == topology.LighthouseGroupSize && !hasLeader[report.Group] {
				router.Problems = append(router.Problems, "its group has no leader")
			}
		}
		network.ProblemCount += len(router.Problems)
	}
	network.compareRevocationLists()
	return network
}

// compareRevocationLists adds a problem to each router whose list differs from that of the highest router with the same version.
func (n *Network) compareRevocationLists() {
	routers := slices.DeleteFunc(slices.Clone(n.Routers), func(router *Router) bool { return router.Report == nil })
	slices.SortStableFunc(routers, func(a, b *Router) int { return cmp.Compare(b.Level, a.Level) })
	reportsByVersion := map[uint64]*Report{}
	for _, router := range routers {
		version := router.Report.RevocationsVersion
		reportsByVersion[version] = cmp.Or(reportsByVersion[version], router.Report)
		if other := reportsByVersion[version]; router.Report.RevocationsDigest != other.RevocationsDigest {
			router.Problems = append(router.Problems, fmt.Sprintf("its revocation list %d differs from that of %s: pass the revocations.update of each "+
				"to `mist authority publish-revocations --merge`", version, other.Name))
			n.ProblemCount++
		}
	}
}

func (r *Router) fetchReport(ctx context.Context) {
	if r.AdminAddress == "" {
		r.Problems = []string{"the topology gives no admin_address"}
		return
	}
	switch report, err := Fetch(ctx, r.AdminAddress); {
	case err != nil:
		r.Problems = []string{"no answer: " + err.Error()}
	case r.Name != "" && report.Name != r.Name:
		r.Problems = []string{fmt.Sprintf("%s is answered by %s", r.AdminAddress, report.Name)}
	default:
		r.Name, r.Level, r.Report = report.Name, report.Level, report
	}
}

func (r *Report) listProblems(newestVersion uint64, now time.Time) []string {
	var problems []string
	if !r.Ready || r.Draining {
		problems = append(problems, r.FormatCause())
	}
	if count := r.NeighborCount - r.HealthyNeighborCount; count > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d links are down, such as to %s", count, r.NeighborCount, joinFirstNames(r.UnhealthyNeighbors)))
	}
	if count := len(r.LossyNeighbors); count > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d links lose over %.0f%% of their packets, such as to %s",
			count, r.NeighborCount, 100*node.LossyRate, joinFirstNames(r.LossyNeighbors)))
	}
	if count := len(r.NarrowNeighbors); count > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d links have a path MTU below 1,280 bytes, such as to %s", count, r.NeighborCount, joinFirstNames(r.NarrowNeighbors)))
	}
	if r.TopologyVersion < newestVersion {
		problems = append(problems, fmt.Sprintf("has topology version %d, others have %d", r.TopologyVersion, newestVersion))
	}
	if r.ReloadError != "" {
		problems = append(problems, "refused a reload: "+r.ReloadError)
	}
	if r.UpdateError != "" {
		problems = append(problems, r.UpdateError)
	}
	for _, snapshotError := range r.SnapshotErrors {
		problems = append(problems, "cannot save a snapshot: "+snapshotError)
	}
	if r.WallClock.Sub(now).Abs() > timing.MaxClockSkew {
		problems = append(problems, fmt.Sprintf("its clock reads %s, and this machine's %s", r.WallClock.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339)))
	} else if r.ClockOffset.Abs() > timing.MaxClockSkew {
		problems = append(problems, fmt.Sprintf("its clock differs from those of its neighbors by %s", r.ClockOffset))
	}
	for _, failure := range r.ServiceFailures {
		problems = append(problems, failure.String())
	}
	for _, problem := range r.ListWebSocketCertificateProblems() {
		if problem != r.CauseDetail {
			problems = append(problems, problem)
		}
	}
	if r.CertificateError != "" {
		problems = append(problems, r.CertificateError)
	} else if pki.IsExpiring(r.CertificateExpiry, now) {
		problems = append(problems, "certificate expires at "+r.CertificateExpiry.UTC().Format(time.RFC3339))
	}
	return problems
}

func joinFirstNames(names []string) string {
	return strings.Join(names[:min(len(names), maxListedNeighbors)], ", ")
}

// WriteSummary writes one row for each level and regional home, and then the problems. It escapes what routers
// report, because a seized one may answer.
func (n *Network) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LEVEL\tREADY\tLINKS UP\tSOFTWARE\tHOLDS")
	for _, level := range slices.Backward(topology.Levels[:]) {
		n.writeLevel(table, level, "")
	}
	var homeNames []string
	for _, router := range n.Routers {
		if name := n.getRouterHomeName(router); name != "" && !slices.Contains(homeNames, name) {
			homeNames = append(homeNames, name)
			n.writeLevel(table, topology.Lighthouse, name)
			n.writeLevel(table, topology.Spine, name)
		}
	}
	fmt.Fprintln(table)
	n.writeRollout(table)
	for _, home := range n.listHomes() {
		n.writeMove(table, home)
	}
	n.writeCuts(table)
	fmt.Fprintf(table, "Topology version: %d. Problems: %d.\n", n.TopologyVersion, n.ProblemCount)
	for _, router := range n.Routers {
		for _, problem := range router.Problems {
			fmt.Fprintln(table, safetext.Escape(fmt.Sprintf("  %s: %s", cmp.Or(router.Name, router.AdminAddress), problem)))
		}
	}
	for _, failure := range n.EndpointFailures {
		fmt.Fprintln(table, "  "+safetext.Escape(failure.String()))
	}
	return table.Flush()
}

// writeRollout writes nothing unless a router has yet to complete the newest version.
func (n *Network) writeRollout(output io.Writer) {
	counts := map[string]int{}
	for _, router := range n.Routers {
		if router.Report != nil && router.Report.TopologyVersion == n.TopologyVersion {
			counts[router.Report.Stage]++
		}
	}
	if installedCount, activeCount := counts[topology.StageInstalled.String()], counts[topology.StageActive.String()]; installedCount+activeCount > 0 {
		fmt.Fprintf(output, "Update in progress: %d routers have yet to activate it, and %d more to erase their old keys.\n", installedCount, activeCount)
	}
}

// WriteRouters writes one row with the versions of each router that answered.
func (n *Network) WriteRouters(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROUTER\tTOPOLOGY\tSTAGE\tKEY GENERATION\tDIRECTORY\tSTORED UPDATES")
	formatNumber := func(number uint64) string {
		return cmp.Or(strings.TrimPrefix(strconv.FormatUint(number, 10), "0"), "-")
	}
	for _, router := range n.Routers {
		if report := router.Report; report != nil {
			var updates []string
			for _, kind := range slices.Sorted(maps.Keys(report.Updates)) {
				updates = append(updates, fmt.Sprintf("%s %d", safetext.Escape(kind), report.Updates[kind]))
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", safetext.Escape(report.Name), report.TopologyVersion, safetext.Escape(report.Stage),
				formatNumber(uint64(report.KeyGeneration)), formatNumber(report.DirectoryVersion), cmp.Or(strings.Join(updates, ", "), "-"))
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func (n *Network) writeLevel(table io.Writer, level topology.Level, homeName string) {
	var routerCount, readyCount, linkCount, healthyLinkCount int
	var attachmentCount, bindingCount float64
	var versions []string
	groupBindingCounts := map[topology.GroupID]float64{}
	for _, router := range n.Routers {
		if router.Level != level || n.getRouterHomeName(router) != homeName {
			continue
		}
		routerCount++
		if report := router.Report; report != nil {
			if report.Ready {
				readyCount++
			}
			linkCount, healthyLinkCount = linkCount+report.NeighborCount, healthyLinkCount+report.HealthyNeighborCount
			versions = append(versions, safetext.Escape(report.Version))
			attachmentCount += report.Metrics[attachmentsMetric]
			// The replicas of a group hold the same bindings.
			groupBindingCounts[report.Group] = max(groupBindingCounts[report.Group], report.Metrics[bindingsMetric])
		}
	}
	for _, count := range groupBindingCounts {
		bindingCount += count
	}
	holdings := map[topology.Level]string{
		topology.Portal:     fmt.Sprintf("%.0f attachments", attachmentCount),
		topology.Lighthouse: fmt.Sprintf("%.0f bindings", bindingCount),
	}
	slices.Sort(versions)
	label := level.String()
	if homeName != "" {
		label += " of " + homeName
	}
	if routerCount > 0 {
		fmt.Fprintf(table, "%s\t%d/%d\t%d/%d\t%s\t%s\n", label, readyCount, routerCount, healthyLinkCount, linkCount,
			strings.Join(slices.Compact(versions), " "), cmp.Or(holdings[level], "-"))
	}
}
