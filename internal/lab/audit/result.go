package audit

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxPrintedLines bounds each list of the summary. Each category of findings is one list.
	maxPrintedLines = 16
	// A portal holds no address of a WebSocket phone. Among minUDPSampleSize phones, some use UDP.
	minUDPSampleSize = 50
)

// Finding is information that a router must not hold, or a positive control that failed.
type Finding struct {
	Level topology.Level
	// Router is empty for a failed control, which concerns the whole level.
	Router   string
	Source   Source
	Category Category
	// Count is the number of distinct values.
	Count int
	// Example describes and locates one of them. For a failed control, it says what is missing.
	Example string
}

func (f Finding) String() string {
	if f.Router == "" {
		return fmt.Sprintf("control failed: %s, so the audit would miss a leak", f.Example)
	}
	return fmt.Sprintf("%s %s, %s: %s: %d, such as %s", f.Level, f.Router, f.Source, f.Category, f.Count, f.Example)
}

// Holdings is what the examined routers of one level really hold.
type Holdings struct {
	RouterCount int
	ByteCount   int64
	// HandleCount counts the handles that the routers' own keys opened.
	HandleCount int
	// Counts holds, by category, the most distinct values that one source of one router has.
	Counts [categoryCount]int

	// isExamined and isSeen record what was read and what was found in it, for the controls.
	isExamined                          [sourceCount]bool
	isSeen                              [sourceCount][categoryCount]bool
	hasIdentityWindow, hasRouterAddress bool
}

// Result is the outcome of an audit. It is clean if it has no findings.
type Result struct {
	RouterCount int
	// ComparedPortalCount is the number of portals whose bytes were searched for in the lighthouses.
	ComparedPortalCount int
	// TokenCount is the number of portals' tokens that were searched for.
	TokenCount int
	// CallCount is the number of calls whose traces were searched for.
	CallCount int
	// ArrivalCount is the number of wakes or logins whose traces were searched for.
	ArrivalCount int
	// RecordCount is the number of call records that were found and searched, and AcknowledgedRecordCount that of those whose
	// erasure was checked.
	RecordCount, AcknowledgedRecordCount int
	Findings                             []Finding
	// Levels is indexed by topology.Level.
	Levels [topology.Lighthouse + 1]Holdings
	// Checks lists what was searched for, and Omissions what could not be examined or searched for.
	Checks, Omissions []string

	// routerOmissions come last in Omissions, so that the summary shows the others.
	routerOmissions []string
	// HomeCallCount is the number of calls of the search for Homes.
	HomeCallCount int

	controlCount int
	// hasDepartures records that some address was subject to AddressRetention.
	hasUnlistedPortals bool
	hasDepartures      bool
	hasPushTokens      bool
}

// IncludesMemory reports whether any router was running, without which the audit says little.
func (r *Result) IncludesMemory() bool {
	return slices.ContainsFunc(r.Levels[:], func(holdings Holdings) bool { return holdings.isExamined[Memory] })
}

func (r *Result) addExamination(e *examination) {
	holdings := &r.Levels[e.Level]
	r.RouterCount++
	holdings.RouterCount++
	holdings.ByteCount += e.byteCount
	holdings.HandleCount += e.handleCount
	holdings.hasIdentityWindow = holdings.hasIdentityWindow || e.hasIdentityWindow
	holdings.hasRouterAddress = holdings.hasRouterAddress || e.hasRouterAddress
	r.routerOmissions = append(r.routerOmissions, e.omissions...)
	for source := range sourceCount {
		holdings.isExamined[source] = holdings.isExamined[source] || e.isExamined[source]
		for category := range categoryCount {
			found := e.matches[source][category]
			if count := len(found.values); count > 0 && (category != SharedBytes || count >= minSharedStrings) {
				r.addMatch(Finding{e.Level, e.Name, source, category, len(found.values), found.example})
			}
		}
	}
}

func (r *Result) addMatch(match Finding) {
	holdings := &r.Levels[match.Level]
	holdings.Counts[match.Category] = max(holdings.Counts[match.Category], match.Count)
	holdings.isSeen[match.Source][match.Category] = true
	if !isPermitted(match.Category, match.Level, match.Source) {
		r.Findings = append(r.Findings, match)
	}
}

// applyControls requires that each search has found its secrets where they belong.
func (r *Result) applyControls(patterns *patterns) {
	check := func(control Finding, isApplicable, isFound bool) {
		if isApplicable && r.Levels[control.Level].isExamined[control.Source] {
			control.Example = fmt.Sprintf("no %s shows %s in its %s (the secrets may be those of another run)",
				control.Level, cmp.Or(control.Example, control.Category.String()), control.Source)
			r.applyControl(control, isFound)
		}
	}
	checkCategory := func(level topology.Level, source Source, category Category, isApplicable bool) {
		check(Finding{Level: level, Source: source, Category: category}, isApplicable, r.Levels[level].isSeen[source][category])
	}
	checkCategory(topology.Lighthouse, Memory, Identities, true)
	checkCategory(topology.Lighthouse, Disk, Identities, true)
	lighthouses := &r.Levels[topology.Lighthouse]
	checkCategory(topology.Portal, Memory, PhoneAddresses,
		patterns.attachedCount >= minUDPSampleSize || patterns.attachedCount > 0 && !lighthouses.isSeen[Memory][Identities])
	checkCategory(topology.Relay, Memory, Portals, patterns.hasSubject(Portals))
	checkCategory(topology.Spine, Memory, Lighthouses, patterns.hasSubject(Lighthouses))
	check(Finding{Level: topology.Lighthouse, Category: Identities, Example: "8-byte windows of identities"}, true, lighthouses.hasIdentityWindow)
	check(Finding{Level: topology.Lighthouse, Category: Lighthouses, Example: "addresses of lighthouses"},
		patterns.routers.hasCategory(Lighthouses), lighthouses.hasRouterAddress)
}

func (r *Result) applyControl(failure Finding, isPassed bool) {
	r.controlCount++
	if !isPassed {
		r.Findings = append(r.Findings, failure)
	}
}

// isChecked reports whether category was searched for at level.
func (r *Result) isChecked(category Category, level topology.Level) bool {
	switch category {
	case DepartedAddresses:
		return r.hasDepartures
	case PushTokens:
		return r.hasPushTokens
	case UnlistedPortals:
		return r.hasUnlistedPortals
	case CallFrames, CallTimes, StaleCopies:
		return r.CallCount > 0 && level != topology.Lighthouse
	case CalleeState:
		return r.CallCount > 0 && level == topology.Portal
	case Arrivals:
		return r.ArrivalCount > 0 && level == topology.Portal
	case RoundTrips:
		return r.CallCount > 0 && level == topology.Lighthouse
	case RecordContents:
		return r.RecordCount > 0 && level == topology.Lighthouse
	case AcknowledgedRecords:
		return r.AcknowledgedRecordCount > 0 && level == topology.Lighthouse
	case Homes:
		return r.HomeCallCount > 0 && (level == topology.Portal || level == topology.Lighthouse)
	default:
		return true
	}
}

func (r *Result) addCheck(format string, arguments ...any) {
	r.Checks = append(r.Checks, fmt.Sprintf(format, arguments...))
}

// describeSearch records what the examinations have searched for.
func (r *Result) describeSearch(secrets *Secrets, patterns *patterns) {
	r.addCheck("%d identities as key, X25519 key and hash; %d of them in every %d-byte window",
		len(secrets.Identities), min(len(secrets.Identities), windowSampleSize), anchorSize)
	r.addCheck("%d phone addresses, %d display names or markers, %d descriptions or markers, %d push tokens or markers",
		patterns.phoneAddressCount, len(secrets.DisplayNames), len(secrets.Descriptions), len(secrets.PushTokens))
	r.hasPushTokens = len(secrets.PushTokens) > 0
	r.hasUnlistedPortals = patterns.hasSubject(UnlistedPortals)
	r.hasDepartures = patterns.departedCount > 0
	if r.hasDepartures {
		r.addCheck("%d addresses of phones that left or only probed more than %v ago, in portals too", patterns.departedCount, AddressRetention)
	} else {
		r.Omissions = append(r.Omissions, fmt.Sprintf("%s: no phone is known to have left more than %v ago", DepartedAddresses, AddressRetention))
	}
	r.addCheck("the names and keys of routers and groups, and %d router addresses", patterns.routerAddressCount)
	if r.TokenCount > 0 {
		r.addCheck("%d tokens of portals, from the routes that the lighthouses store", r.TokenCount)
	} else {
		r.Omissions = append(r.Omissions, "tokens of portals: the keys on this machine open no route that a lighthouse stores")
	}
	r.addCheck("each lighthouse for bytes that it shares with %d portals", r.ComparedPortalCount)
}

func (r *Result) completeSummary() {
	r.addCheck("%d controls, in which a search must find its secrets where they belong", r.controlCount)
	slices.Sort(r.routerOmissions)
	r.Omissions = append(r.Omissions, r.routerOmissions...)
	slices.SortFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Category, b.Category), cmp.Compare(a.Router, b.Router), cmp.Compare(a.Source, b.Source))
	})
}

// Print writes what each level holds, the omissions and the findings.
func (r *Result) Print(output io.Writer) {
	fmt.Fprintln(output, "Audit (the most that one router holds; - is none, and none is allowed; a blank was not checked)")
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	printRow := func(title string, formatCell func(topology.Level, *Holdings) any) {
		fmt.Fprintf(writer, "%s\t", title)
		for _, level := range topology.Levels {
			fmt.Fprintf(writer, "%v\t", formatCell(level, &r.Levels[level]))
		}
		fmt.Fprintln(writer)
	}
	printRow("", func(level topology.Level, _ *Holdings) any { return level })
	for category := range categoryCount {
		printRow(category.String(), func(level topology.Level, holdings *Holdings) any {
			if !r.isChecked(category, level) {
				return ""
			}
			if holdings.Counts[category] == 0 && !isPermitted(category, level, Memory) {
				return "-"
			}
			return holdings.Counts[category]
		})
	}
	printRow("routers examined", func(_ topology.Level, holdings *Holdings) any { return holdings.RouterCount })
	printRow("MiB read in all", func(_ topology.Level, holdings *Holdings) any { return holdings.ByteCount >> 20 })
	printRow("handles opened in all", func(_ topology.Level, holdings *Holdings) any { return holdings.HandleCount })
	_ = writer.Flush() // As with fmt.Print, a failed write to a terminal has no remedy.
	printList(output, "CHECKED", r.Checks)
	printList(output, "OMITTED", r.Omissions)
	fmt.Fprintln(output, "NEVER CHECKED the timing and sizes of live traffic, kernel memory other than TCP sockets, group IDs, and secrets that are hashed or encrypted outside a handle")
	for category := range categoryCount {
		printList(output, "FINDING", slices.DeleteFunc(slices.Clone(r.Findings), func(f Finding) bool { return f.Category != category }))
	}
	fmt.Fprintf(output, "P4 unlinkability: %d findings in %d routers\n", len(r.Findings), r.RouterCount)
}

func printList[T any](output io.Writer, label string, list []T) {
	for _, element := range list[:min(len(list), maxPrintedLines)] {
		fmt.Fprintln(output, label, element)
	}
	if len(list) > maxPrintedLines {
		fmt.Fprintf(output, "%s ... and %d more\n", label, len(list)-maxPrintedLines)
	}
}
