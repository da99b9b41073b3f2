package workload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Limits of a workload.
const (
	MaxPhones = 10_000_000
	// MinDescriptionSize leaves room for the fields by which the simulator verifies a description.
	MinDescriptionSize = 64
	MaxDescriptionSize = phone.MaxDescriptionSize

	maxRate           = 10_000_000
	maxZipf           = 10
	maxPerMinute      = 600
	maxGroups         = math.MaxUint16
	maxFloodMembers   = 100
	maxFloodAddresses = 100_000
	maxLinkDelay      = time.Minute
	minUplinkMbit     = 0.001
	maxUplinkMbit     = 1_000_000
	maxOccurrences    = 10_000
)

func readWorkload(t *table) *Workload {
	t.requireKeys("seed", "phones", "phase")
	workload := &Workload{
		Seed:       t.getInteger("seed", 0, math.MinInt64, math.MaxInt64),
		Phones:     t.getCount("phones", MaxPhones, 2, MaxPhones),
		Population: readTable(t, "population", readPopulation),
		Callee:     readTable(t, "callee", readCallee),
		Caller:     readTable(t, "caller", readCaller),
		Handset:    readTable(t, "handset", readHandset),
		Network:    readTable(t, "network", readNetwork),
		Backbone:   readTable(t, "backbone", readBackbone),
		Phases:     readTables(t, "phase", readPhase),
	}
	workload.Events = readTables(t, "event", func(t *table) Event { return readEvent(t, &workload.Backbone) })
	workload.Floods = readTables(t, "flood", readFlood)
	t.rejectUnknownKeys()
	for index := range workload.Phases {
		if workload.Phases[index].Name == "" {
			workload.Phases[index].Name = fmt.Sprintf("phase-%d", index+1)
		}
	}
	if len(*t.errors) == 0 {
		checkConsistency(t, workload)
	}
	return workload
}

func readPopulation(t *table) Population {
	registerOnce, _ := getValue[bool](t, "register_once", "true or false")
	return Population{
		CountryZipf:         t.getNumber("country_zipf", 0, maxZipf),
		LargestCountryShare: t.getShare("largest_country_share", 0),
		RegionalHome:        t.getShare("regional_home", 0),
		CallerZipf:          t.getNumber("caller_zipf", 0, maxZipf),
		CalleeZipf:          t.getNumber("callee_zipf", 0, maxZipf),
		SameCountry:         t.getShare("same_country", 0.5),
		Offline:             t.getShare("offline", 0),
		SharedAddress:       t.getShare("shared_address", 0),
		RegisterOnce:        registerOnce,
	}
}

func readCallee(t *table) Callee {
	return Callee{
		Answer:   t.getShare("answer", 0.7),
		Reject:   t.getShare("reject", 0.1),
		Ignore:   t.getShare("ignore", 0.2),
		RingTime: t.getDuration("ring_time", 3*time.Second, 0, maxDuration),
		HoldTime: t.getDuration("hold_time", 20*time.Second, 0, maxDuration),
	}
}

func readCaller(t *table) Caller {
	description := t.getChoice("description", DescriptionRandom, DescriptionRandom, DescriptionWebRTC)
	if _, hasSize := t.values["description_size"]; hasSize && description != DescriptionRandom {
		t.addError("description_size", "applies only to the description %q", DescriptionRandom)
	}
	return Caller{
		Description:     description,
		Cancel:          t.getShare("cancel", 0.05),
		Redial:          t.getShare("redial", 0),
		RedialDelay:     t.getDuration("redial_delay", 3*time.Second, 0, maxDuration),
		Timeout:         t.getDuration("timeout", 30*time.Second, time.Millisecond, timing.MaxAttempt),
		DescriptionSize: t.getCount("description_size", MinDescriptionSize, MinDescriptionSize, MaxDescriptionSize),
	}
}

func readHandset(t *table) Handset {
	return Handset{
		Sleep:      t.getShare("sleep", 0),
		Linger:     t.getDuration("linger", 5*time.Second, 0, maxDuration),
		PushDelay:  t.getDuration("push_delay", 200*time.Millisecond, 0, timing.MaxAttempt),
		PushJitter: t.getDuration("push_jitter", 800*time.Millisecond, 0, timing.MaxAttempt),
		PushLoss:   t.getShare("push_loss", 0),
		DialDelay:  t.getDuration("dial_delay", 0, 0, maxLinkDelay),
		Kill:       t.getShare("kill", 0),
	}
}

func readNetwork(t *table) Network {
	return Network{
		Loss:       t.getShare("loss", 0),
		Duplicate:  t.getShare("duplicate", 0),
		Delay:      t.getDuration("delay", 0, 0, maxLinkDelay),
		RateKbit:   t.getCount("rate_kbit", 0, 0, 1_000_000),
		Jitter:     t.getDuration("jitter", 0, 0, maxLinkDelay),
		WebSocket:  t.getShare("websocket", 0),
		NATTimeout: t.getDuration("nat_timeout", 30*time.Second, time.Millisecond, maxDuration),
	}
}

func readBackbone(t *table) Backbone {
	return Backbone{
		Delay:         t.getDuration("delay", 0, 0, maxLinkDelay),
		RegionalDelay: t.getDuration("regional_delay", 0, 0, maxLinkDelay),
		RegionalLoss:  t.getShare("regional_loss", 0),
		UplinkDelays:  readSiteDelays(t, "uplink_delays"),
		UplinkLoss:    t.getShare("uplink_loss", 0),
		UplinkMbit:    t.getNumber("uplink_mbit", 0, maxUplinkMbit),
		UplinkBuffer:  t.getDuration("uplink_buffer", 200*time.Millisecond, time.Millisecond, maxLinkDelay),
		CoreDelays:    readSiteDelays(t, "core_delays"),
		CoreLoss:      t.getShare("core_loss", 0),
	}
}

func readSiteDelays(t *table, key string) (delays [SiteCount]time.Duration) {
	copy(delays[:], readArray(t, key, SiteCount, SiteCount, func(t *table, key string) time.Duration {
		return t.getDuration(key, 0, 0, maxLinkDelay)
	}))
	return delays
}

func readPhase(t *table) Phase {
	t.requireKeys("duration")
	name, _ := getValue[string](t, "name", "a string")
	if name == history.PhaseDrain || name == history.PhaseRollCall {
		t.addError("name", "%q is reserved for a phase that follows the workload", name)
	}
	if strings.ContainsFunc(name, unicode.IsControl) {
		t.addError("name", "must hold no control character, got %q", name)
	}
	return Phase{
		Name:                name,
		Duration:            t.getDuration("duration", 0, time.Millisecond, maxDuration),
		CallsPerSecond:      t.getNumber("calls_per_second", 1000, maxRate),
		RoamPerMinute:       t.getNumber("roam_per_minute", 0.05, maxPerMinute),
		RoamCrossCountry:    t.getShare("roam_cross_country", 0.05),
		DeviceSwapPerMinute: t.getNumber("device_swap_per_minute", 0, maxPerMinute),
		HotCountry:          t.getShare("hot_country", 0),
		HotIdentity:         t.getShare("hot_identity", 0),
		HotCallers:          t.getShare("hot_callers", 0),
	}
}

func readEvent(t *table, backbone *Backbone) Event {
	t.requireKeys("at", "action")
	event := Event{
		At:           t.getDuration("at", 0, 0, maxDuration),
		Action:       t.getChoice("action", "", ActionPowerCut, "kill", "pause", ActionPartition, "wipe", "restore", ActionSlow, ActionSlowDisk, ActionDegrade, ActionCut, ActionReshard),
		RecoverAfter: Never,
	}
	// An event without a valid action accepts the keys of every action, so that it has only one error.
	if event.Action == ActionPowerCut || event.Action == "" {
		event.Phones = t.getCount("phones", 0, 1, MaxPhones)
		event.Over = t.getDuration("over", 3*time.Second, 0, maxDuration)
		event.Countries = t.getCount("countries", 1, 1, maxGroups)
	}
	if event.Action == ActionReshard || event.Action == "" {
		event.Groups = t.getCount("groups", 0, 1, maxGroups)
	}
	if event.isRouterFault() {
		event.Level = t.getChoice("level", "", "portal", "relay", "spine", "lighthouse", "each", LevelPushGateway)
		event.Count = t.getCount("count", 1, 1, maxGroups)
		event.Target = t.getChoice("target", "busiest", "busiest", "follower", "random")
		defaultScope := ScopeMember
		if event.Action == ActionSlow {
			defaultScope = ScopeGroup
		}
		event.Scope = Scope(t.getChoice("scope", string(defaultScope), string(ScopeMember), string(ScopeGroup), string(ScopeLevel), string(ScopeSite)))
	}
	if event.isFault() {
		event.Country = t.getCount("country", 0, 1, maxGroups)
		event.RecoverAfter = t.getDuration("recover_after", Never, 0, maxDuration)
		event.RepeatEvery = t.getDuration("repeat_every", 0, time.Millisecond, maxDuration)
		event.RepeatUntil = t.getDuration("repeat_until", Never, 0, maxDuration)
	}
	if event.Action == ActionSlow || event.Action == "" {
		event.CPUShare = t.getShare("cpu_share", 0.1)
		event.Period = t.getDuration("period", 50*time.Millisecond, time.Millisecond, maxDuration)
	}
	if event.Action == ActionSlowDisk || event.Action == "" {
		event.SyncDelay = t.getDuration("sync_delay", 600*time.Millisecond, 0, maxDuration)
	}
	if event.Action == ActionPartition || event.Action == "" {
		event.Cut.From = readArray(t, "from", 1, len(topology.Levels), readLevel)
		event.Cut.Site, event.Cut.Direction = readSiteAndDirection(t)
	}
	if event.Action == ActionDegrade || event.Action == "" {
		event.Degradation = readDegradation(t, backbone)
	}
	if event.Scope == ScopeSite {
		// The key selects the routers, so a partition cuts their links to all sites.
		t.requireKeys("site")
		event.Site, event.Cut.Site = t.getCount("site", 0, 1, SiteCount), 0
	}
	switch event.Action {
	case "", ActionDegrade:
	case ActionPowerCut:
		t.requireKeys("phones")
	case ActionCut:
		t.requireKeys("country")
	case ActionReshard:
		t.requireKeys("groups")
	default:
		t.requireKeys("level")
	}
	return event
}

func readSiteAndDirection(t *table) (site int, direction string) {
	return t.getCount("site", 0, 1, SiteCount), t.getChoice("direction", DirectionBoth, DirectionBoth, DirectionInbound, DirectionOutbound)
}

func readDegradation(t *table, backbone *Backbone) Degradation {
	const maxDelayFactor, minMTU, maxDownloads = 100, 576, 100
	d := Degradation{
		Loss: t.getShare("loss", backbone.UplinkLoss), DelayFactor: t.getNumber("delay_factor", 1, maxDelayFactor),
		Jitter: t.getDuration("jitter", 0, 0, maxLinkDelay), MTU: t.getCount("mtu", 0, minMTU, math.MaxUint16),
		PolicerBytes: t.getCount("policer_bytes", 0, 1, math.MaxInt32), Downloads: t.getCount("downloads", 0, 0, maxDownloads),
	}
	d.Site, d.Direction = readSiteAndDirection(t)
	if backbone.UplinkMbit == 0 && d.PolicerBytes+d.Downloads > 0 {
		t.addError("action", "policer_bytes and downloads need backbone.uplink_mbit")
	}
	return d
}

func readLevel(t *table, key string) topology.Level {
	level, _ := topology.ParseLevel(t.getChoice(key, "", "portal", "relay", "spine", "lighthouse")) // getChoice records the error.
	return level
}

func readFlood(t *table) Flood {
	t.requireKeys("kind", "per_second")
	kind, maxSources := t.getChoice("kind", "", FloodInvite, FloodInCall, FloodRegister, FloodGarbage, FloodHandshake), maxFloodMembers
	if kind == FloodGarbage || kind == FloodHandshake {
		maxSources = maxFloodAddresses
	}
	return Flood{
		Kind:      kind,
		At:        t.getDuration("at", 0, 0, maxDuration),
		Duration:  t.getDuration("duration", Never, time.Millisecond, maxDuration),
		Sources:   t.getCount("sources", 1, 1, maxSources),
		PerSecond: t.getNumber("per_second", 0, maxRate),
	}
}

// checkConsistency checks the constraints between keys that are valid one by one.
func checkConsistency(t *table, workload *Workload) {
	const tolerance = 1e-6
	if callee := workload.Callee; math.Abs(callee.Answer+callee.Reject+callee.Ignore-1) > tolerance {
		t.addError("callee", "answer, reject and ignore must sum to 1, got %v + %v + %v", callee.Answer, callee.Reject, callee.Ignore)
	}
	if workload.Population.RegisterOnce && workload.Handset.Sleep > 0 {
		t.addError("handset.sleep", "must be 0 with population.register_once")
	}
	if workload.Handset.PushLoss == 1 {
		t.addError("handset.push_loss", "must be less than 1, or no phone can be woken")
	}
	checkLoss := func(key string, loss float64) {
		if loss == 1 {
			t.addError(key, "must be less than 1, or no phone can register")
		}
	}
	checkLoss("network.loss", workload.Network.Loss)
	checkLoss("backbone.regional_loss", workload.Backbone.RegionalLoss)
	checkLoss("backbone.uplink_loss", workload.Backbone.UplinkLoss)
	checkLoss("backbone.core_loss", workload.Backbone.CoreLoss)
	if rate := workload.Backbone.UplinkMbit; rate > 0 && rate < minUplinkMbit {
		t.addError("backbone.uplink_mbit", "must be 0 or at least %v, got %v", minUplinkMbit, rate)
	}
	if len(workload.Phases) == 0 {
		t.addError("phase", "needs at least one element")
	}
	for index, phase := range workload.Phases {
		key := fmt.Sprintf("phase[%d]", index+1)
		if phase.HotCountry+phase.HotIdentity > 1+tolerance {
			t.addError(key, "hot_country and hot_identity must sum to at most 1, got %v + %v", phase.HotCountry, phase.HotIdentity)
		}
		if workload.Population.RegisterOnce && phase.RoamPerMinute+phase.DeviceSwapPerMinute > 0 {
			t.addError(key, "roam_per_minute and device_swap_per_minute must be 0 with population.register_once")
		}
	}
	checkStart := func(key string, at time.Duration) {
		if total := workload.GetDuration(); at > total {
			t.addError(key+".at", "is %v, but the last phase ends at %v", at, total)
		}
	}
	for index, event := range workload.Events {
		key := fmt.Sprintf("event[%d]", index+1)
		checkStart(key, event.At)
		checkEvent(t, key, workload, &event)
	}
	for index, flood := range workload.Floods {
		checkStart(fmt.Sprintf("flood[%d]", index+1), flood.At)
	}
}

func checkEvent(t *table, key string, workload *Workload, event *Event) {
	if event.isRouterFault() {
		checkSelection(t, key, event)
	}
	if event.isFault() {
		checkRepetition(t, key, workload, event)
	}
	if event.Level == LevelPushGateway && (event.Action != "kill" || workload.Handset.Sleep == 0) {
		t.addError(key+".level", "%s needs the action kill, and handset.sleep above 0", LevelPushGateway)
	}
	if event.Phones > workload.Phones {
		t.addError(key+".phones", "is %d, but the workload has %d phones", event.Phones, workload.Phones)
	}
	if workload.Population.RegisterOnce && event.Action == ActionPowerCut {
		t.addError(key+".action", "cannot be %s with population.register_once", ActionPowerCut)
	}
}

// neighborLevels holds the levels to which each level has links.
var neighborLevels = map[string][]topology.Level{
	"portal": {topology.Relay}, "relay": {topology.Portal, topology.Spine},
	"spine": {topology.Relay, topology.Lighthouse}, "lighthouse": {topology.Spine, topology.Lighthouse}, "each": topology.Levels[:],
}

func checkSelection(t *table, key string, event *Event) {
	if event.Country > 0 && event.Level == LevelPushGateway {
		t.addError(key+".country", "needs a level of routers, got %q", event.Level)
	}
	if event.Scope == ScopeSite && (event.Country > 0 || !slices.Contains([]string{"spine", "lighthouse", "each"}, event.Level)) {
		t.addError(key+".scope", "%q needs the level spine, lighthouse or each, and no country", ScopeSite)
	}
	if event.Count > 1 && (event.Scope == ScopeLevel || event.Scope == ScopeSite || event.Scope == ScopeGroup && event.Country > 0) {
		t.addError(key+".count", "must be 1, because the scope %q determines the routers, got %d", event.Scope, event.Count)
	}
	if event.Cut.Site > 0 && event.Level == "portal" {
		t.addError(key+".site", "a portal has no link to a site")
	}
	for _, level := range event.Cut.From {
		if !slices.Contains(neighborLevels[event.Level], level) {
			t.addError(key+".from", "a %s has no link to a %s", event.Level, level)
		}
	}
}

func checkRepetition(t *table, key string, workload *Workload, event *Event) {
	switch count := workload.countOccurrences(event); {
	case event.RepeatUntil != Never && (event.RepeatEvery == 0 || event.RepeatUntil <= event.At):
		t.addError(key+".repeat_until", "needs repeat_every, and must be later than at (%v)", event.At)
	case event.RepeatEvery > 0 && (event.RecoverAfter == Never || event.RecoverAfter > event.RepeatEvery):
		t.addError(key+".recover_after", "is required with repeat_every, and must be at most %v", event.RepeatEvery)
	case count > maxOccurrences:
		t.addError(key+".repeat_every", "gives %d occurrences, and the limit is %d", count, maxOccurrences)
	}
}
