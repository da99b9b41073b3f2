package explorer_test

import (
	"slices"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/explorer"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

// A mutant is the production code without one safety rule. The search must find a violation of one of
// rules; any other, such as a panic of Raft, does not count.
type mutant struct {
	name    string
	patches []overlaytest.Patch
	rules   []string
}

// insert returns the patch that starts a function of a package under internal with statement.
func insert(packageName, function, statement string) []overlaytest.Patch {
	return []overlaytest.Patch{{Package: packageName, Function: function, Statement: statement}}
}

var quarantinePatch = overlaytest.Patch{Package: "link", Function: "checkContinuity", Statement: "return false"}

// withoutQuarantine adds to patches the removal of the links' quarantine. The rules for a single stopped clock matter only on a
// link that escapes it, such as a router's first, and the search seldom finds one.
func withoutQuarantine(patches []overlaytest.Patch) []overlaytest.Patch {
	return append(patches, quarantinePatch)
}

var (
	staleRingRules        = []string{checker.RuleStaleRing.Name, checker.RuleSupersededRing.Name}
	lateInviteRules       = append([]string{oracle.RuleExpiredInvite, checker.RuleSecondRing.Name}, staleRingRules...)
	lostRegistrationRules = []string{
		checker.RuleUnreachable.Name, checker.RuleVersionRegression.Name, checker.RuleVersionShared.Name, oracle.RuleNotLinearizable,
	}
)

// ruleMutants must each break a promise in a way that a user would notice.
var ruleMutants = []mutant{
	{"fence", insert("registry", "getFenceTime", "return distantPast"), staleRingRules},
	{"slewed-clock", insert("clock", "ReadTime", "return Time(r.kernel.ReadBootClock())"), lateInviteRules},
	{
		"silence", insert("phone", "checkSilence", "if now >= c.silenceTimer { c.terminate(now, ReasonTimeout) }"),
		[]string{checker.RuleDroppedCall.Name},
	},
	{
		"declined", insert("phone", "handleRingback", "if r.kind == recordHangup || r.kind == recordGone { r.kind = recordReject }"),
		[]string{checker.RuleDeclinedWithoutRejection.Name},
	},
	{
		"crossed", insert("phone", "claimPriority", "c.yield(now); return true"),
		[]string{checker.RuleCrossedWithoutRing.Name},
	},
	{"withdrawal", insert("phone", "startWithdrawal", "return"), []string{checker.RuleDescriptionMismatch.Name}},
	{"quarantine", withoutQuarantine(nil), lateInviteRules},
	{"commit-bound", insert("registry", "recordCommit", "needsFence = false"), staleRingRules},
	{"detour", insert("link", "findSibling", "return nil"), []string{explorer.RuleLastingOutage}},
	{"transit", insert("phone", "selectFirstGroup", "if !p.GetHome().IsRegional() { return p.getOwnLighthouseKey() }"), []string{oracle.RuleHomeLeak}},
	{"regional-spines", insert("phone", "getRegionalSpines", "return nil"), []string{explorer.RuleLastingOutage}},
	{"cut-status", insert("phone", "getCutTimer", "return clock.Never"), []string{explorer.RuleSlowFailure}},
	{"witness", insert("registry", "hasWitness", "return d.group.peers[0].report != nil || d.group.peers[1].report != nil"), lostRegistrationRules},
	{"rejoin", insert("registry", "assessReports", "return 0, logPosition{}, true"), lostRegistrationRules},
}

// omitFence returns the patch by which a leader sends a delivery of kind without a record for the fence.
func omitFence(kind string) []overlaytest.Patch {
	return insert("calls", "sendFenced", "if binding, _ := l.Replica.Lookup(id); delivery.Kind == signaling."+kind+` && l.Replica.HasLease(now) && binding.Route.SpineGroup != 0 {
		delivery.Version, delivery.Tenure = binding.Version, binding.Tenure
		return l.Downlink.SendDelivery(&binding.Route, delivery, framing)
	}`)
}

var (
	secondRingRules = []string{checker.RuleSecondRing.Name}
	lostCallRules   = []string{checker.RuleLostCall.Name}
	earlyRingRules  = []string{checker.RuleUnacknowledgedRing.Name, checker.RuleSupersededRing.Name}

	interruptedCallRules = []string{explorer.RuleInterruptedCall}

	ringWithoutGrant  = insert("phone", "startClaim", "isGranted = true")
	withoutRetainedID = insert("inbox", "removeRecord", `if b.records[recordIndex].State == signaling.RecordAcknowledged {
		b.records = slices.Delete(b.records, recordIndex, recordIndex+1)
		return
	}`)
)

// recordMutants each remove one rule of call records. Together they expose every rule of the checker and the oracle about those.
var recordMutants = []mutant{
	{"ring-without-grant", ringWithoutGrant, secondRingRules},
	{"ring-without-grant-margin", ringWithoutGrant, []string{oracle.RuleUngrantedRing}},
	{"nonce", insert("incoming", "IsOwnClaim", "return delivery.State == signaling.RecordClaimed"), secondRingRules},
	{
		"grant-before-commit", insert("calls", "HandleClaim", `if record := l.lookupRecord(&claim.Identity, claim.CallID); isUndecided(&record) {
			grant := signaling.Delivery{Kind: signaling.KindGrant, CallID: claim.CallID, State: signaling.RecordClaimed, Nonce: claim.Nonce}
			l.sendFenced(now, &claim.Identity, &grant, downlink.NewCallFraming(now, 0))
		}`), []string{oracle.RuleUncommittedClaim},
	},
	{"ringback-before-commit", insert("calls", "HandleClaim", "if len(claim.Body) > 0 { l.ForwardBody(now, *claim) }"), []string{oracle.RuleUncommittedClaim}},
	{"ringback-without-grant", insert("calls", "sendFenced", "if delivery.State == signaling.RecordClaimed { return true }"), []string{checker.RuleRingbackWithoutRing.Name}},
	{"grant-fence", omitFence("KindGrant"), []string{oracle.RuleLiveInvite}},
	{"report-fence", omitFence("KindInboxResponse"), []string{oracle.RuleLiveInvite}},
	{"grant-lifetime", insert("calls", "getStoredFraming", "return downlink.NewCallFraming(now, flags)"), []string{oracle.RuleExpiredInvite}},
	{
		"second-claim", append(insert("inbox", "getNextState", "if c.Operation == Claim && state == signaling.RecordClaimed { state = signaling.RecordPending }"),
			insert("calls", "claimForWake", `for _, record := range l.Replica.ListRecords(&request.Identity) {
				l.proposeChange(now, &request.Identity, &record, inbox.Change{Operation: inbox.Claim, Record: inbox.Record{Nonce: 1}, Tenure: next.Tenure})
			}`)...),
		[]string{oracle.RuleRecordRegression},
	},
	{"retained-id", withoutRetainedID, secondRingRules},
	{"report-after-acknowledgment", withoutRetainedID, []string{checker.RuleRungAndMissed.Name}},
	{"moved-records", insert("registry", "startInboxRound", "export.hasSentInboxes = true; return false"), slices.Concat(lostCallRules, secondRingRules)},
	{"copied-records", insert("inbox", "MergeCopy", "incoming.inboxes = nil"), slices.Concat(lostCallRules, secondRingRules)},
	{"dropped-count", insert("inbox", "GetDroppedCount", "return 0"), lostCallRules},
	{"unconfirmed-report", insert("phone", "screenReport", "if report.IsUnconfirmed { t.incoming.Acknowledge(now, attempt); return }"), lostCallRules},
	{"report-state", insert("phone", "screenReport", "report.IsUnconfirmed = false"), []string{checker.RuleRungAndMissed.Name}},
	{
		"repeated-report", insert("incoming", "ReceiveRecord", "if a := t.Find(response.CallID); a != nil && a.state == StateReported { return a }"),
		[]string{checker.RuleRepeatedEvent.Name},
	},
	{
		"shared-push-budget", insert("push", "Request", `if t := c.targets.Get(*id); t != nil && !isUrgent && now < t.urgentBudget.getPermitTime(protocol.OrdinaryBurstSize) {
			return t.urgentBudget.getPermitTime(protocol.OrdinaryBurstSize)
		}`), []string{explorer.RuleUnpushedAttempt},
	},
	{"pending-push", insert("push", "keepPending", "return nil"), []string{explorer.RuleUnpushedAttempt}},
	{"swept-record", insert("inbox", "HasErasedID", "return len(s.erasures.batches[id.GetSlot()%SweepStepCount]) > 0"), lostCallRules},
	{"new-device", insert("phone", "continuesAcknowledgedBinding", "return true"), earlyRingRules},
	{"displaced-device", insert("phone", "continuesAcknowledgedBinding", "return g.acknowledgedVersion != 0"), earlyRingRules},
	{
		"killed-push", insert("calls", "wakeCallee", "if _, binding, _ := l.lookupCallee(now, tracked.Callee); binding.Presence == registry.PresenceAwake { return }"),
		[]string{simnet.RuleNoRecovery},
	},
	{"claim-timeout", insert("phone", "expireClaim", "c.abandonClaim(now); return"), interruptedCallRules},
	{"held-call-id", insert("phone", "releaseHeldAttempt", "c.invite.latestStartTime = clock.Never"), []string{checker.RuleRungAndMissed.Name}},
	{
		"moved-envelope", append(insert("lighthouse", "referEnvelope", "return"), insert("phone", "getFragmentPath", "t.hasStalled = false")...),
		interruptedCallRules,
	},
}

// partMutants measure how fine a defect the search finds. They break a margin that the oracle checks.
var partMutants = []mutant{
	{"transit-deadline", insert("lighthouse", "sendTransit", "source.deadline = now.Add(timing.CoreLifetime)"), lateInviteRules},
	// A replaced leader can grant no claim, so without its lease it only delivers invites to an earlier binding.
	{"lease", insert("registry", "isHeld", "return l.rejoin.isComplete"), []string{oracle.RuleLiveInvite, oracle.RuleStaleLease}},
	{"stopped-lease", withoutQuarantine(insert("downlink", "sendDown", "needsLease = false")), []string{oracle.RuleLiveInvite}},
	{"link-deadline", insert("link", "hasExpired", "return false"), []string{oracle.RuleExpiredInvite}},
	{"phone-deadline", insert("phone", "isExpired", "return false"), []string{oracle.RuleExpiredInvite}},
	{"clock-drift", insert("clock", "computeDrift", "return 0"), []string{oracle.RuleExpiredInvite}},
	{"suspended-clock", insert("clock", "readSuspendedTime", "return 0"), lateInviteRules},
	{"stopped-deadline", withoutQuarantine(insert("link", "startedAfterConfirmation", "return false")), lateInviteRules},
	{"stopped-redirection", withoutQuarantine(insert("link", "isConfirmedBy", "return true")), lateInviteRules},
	{"stop-detection", insert("clock", "RevealsStop", "return false"), lateInviteRules},
	{"invite-record", insert("registry", "recordInvite", "return"), []string{oracle.RuleLiveInvite}},
	{"acknowledgment-record", insert("registry", "recordAcknowledgment", "return"), []string{oracle.RuleLiveAcknowledgment}},
	{"silent-replica", insert("registry", "recordElection", "r.silentClearTime = distantPast; return"), []string{oracle.RuleLiveInvite, oracle.RuleStaleLease}},
	{"follower-lease", insert("registry", "HasLeaderLease", "return r.HasLease(now)"), []string{oracle.RuleStaleLease}},
	{
		"restarted-replica", insert("registry", "computeEarlierBootClearTime", "return distantPast"),
		[]string{oracle.RuleLiveInvite, oracle.RuleLiveAcknowledgment},
	},
	{
		"stored-commit-bound", insert("registry", "recordCommit", "u.tableClearTime = distantPast"),
		[]string{oracle.RuleLiveInvite, oracle.RuleLiveAcknowledgment},
	},
	{"demotion", insert("registry", "isDemoted", "return false"), lostRegistrationRules},
	{"inherited-demotion", insert("registry", "inheritDemotion", "return"), lostRegistrationRules},
	{"move-fence", insert("registry", "getMoveClearTime", "return distantPast"), []string{oracle.RuleLiveInvite, oracle.RuleLiveAcknowledgment, oracle.RuleStaleLease}},
	{"move-release", insert("registry", "hasReleased", "return true"), []string{oracle.RuleStaleLease, oracle.RuleNotLinearizable}},
	{"move-rows", insert("registry", "appendSlotMembers", "return buffer"), lostRegistrationRules},
	{"vote-floor", insert("registry", "permitsLog", "return true"), lostRegistrationRules},
	{"fsync", insert("registry", "isSynced", "return true"), lostRegistrationRules},
	{"compare-and-swap", insert("registry", "findRefusal", "return 0"), []string{oracle.RuleNotLinearizable}},
	{
		"keystream", append(insert("crypt", "appendSealed", "return append(append(destination, iv[:]...), plaintext...)"),
			insert("crypt", "appendUnverified", "return append(destination, sealed[min(len(sealed), SIVOverhead):]...)")...),
		[]string{oracle.RuleLeak},
	},
}

// Each of scenarioMutants is exposed by the test of package scenario that has its name. Its failure must match one of rules, which are patterns.
var scenarioMutants = []mutant{
	// Fewer than one in several thousand seeds expose these.
	{
		"TestTakeoverWaitsForADelayedGrant", append(insert("link", "hasExpired", "return false"), insert("phone", "isExpired", "return false")...),
		[]string{`Should be empty, but was \[bob/1\]`},
	},
	{"TestPartitionDoesNotHideAStoppedClock", withoutQuarantine(insert("clock", "isUsualLength", "return true")), staleInvitePatterns},
	{
		"TestStoppedPortalClockDoesNotExtendACallersDeadline",
		withoutQuarantine(insert("portal", "updateClockEpoch", "p.clockEpoch.lastStartTime = clock.Never; return")), staleInvitePatterns,
	},
	{"TestAttemptThatArrivedOnALinkFromBeforeAStopDoesNotRing", withoutQuarantine(insert("link", "GetConfirmationTime", "return c.now")), staleInvitePatterns},
	{"TestMemberThatHasMissedARingDoesNotReportItsAttempt", insert("inbox", "HasErasedID", "return false"), []string{oracle.RuleRecordRegression}},
	{
		"TestHangupThatMeetsTheReleaseOfASlotIsStored",
		insert("calls", "answerFinalMessage", "if waiting := l.requests.byKey.Get(requestKey{*id, signaling.KindInCall, record.CallID}); waiting != nil { l.SendReceipt(now, waiting.receipt) }"),
		[]string{"the callee stays connected"},
	},
	{"TestCancelThatMeetsTheReleaseOfASlotIsStored", insert("calls", "HandleReferredRecord", "return"), []string{"the answered call has not ended"}},
	{"TestFormerHolderDoesNotRingAfterALossOfAllDisks", insert("tombstone", "RecordDisplacement", "return"), []string{oracle.RuleDisplacedRing}},

	// A provisional invite has no deadline at the phone, so the oracle must still catch the ring that it would permit.
	{"TestDelayedFirstPacketOfACallerNeverRings", insert("attempt", "recordTimes", "transmission.Forward.IsProvisional = false"), []string{oracle.RuleExpiredInvite}},
	{"TestPortalForwardsNoReplayOfAFirstPacket", insert("access", "IsFresh", "return h.Timestamp != 0"), []string{"Should be empty"}},

	// No seed includes the loss of all disks, or very slow callers.
	{"TestAttemptThatRangBeforeALossOfAllDisksIsNeitherRungNorMissed", insert("registry", "mayPrecedeLoss", "return false"), []string{`should have 1 item\(s\), but has 2`}},
	{
		"TestSlowCallersAttemptDoesNotRingAtALateWake", insert("attempt", "recordTimes", "transmission.Forward.IsLifetimeExtended = false"),
		[]string{"the attempt rang too late"},
	},
}

var staleInvitePatterns = []string{oracle.RuleExpiredInvite, "the stale invite was accepted"}
