package history

// field is a key of an event's JSON object.
type field uint8

const (
	fieldTime field = iota
	fieldEvent
	fieldCall
	fieldIdentity
	fieldIncarnation
	fieldVersion
	fieldCaller
	fieldCallee
	fieldSide
	fieldOutcome
	fieldReason
	fieldCohort
	fieldDelay
	fieldName
	fieldAction
	fieldRouters
	fieldClockSkew
	fieldShardCount
	fieldDescriptions
	fieldCallerRegion
	fieldCalleeRegion
	fieldCallerHome
	fieldCalleeHome
	fieldRegion
	fieldCalls
	fieldPushDelay
	fieldDevice
	fieldState
	fieldDropCount
	fieldCount
)

var fieldNames = [fieldCount]string{
	"t", "event", "call", "identity", "incarnation", "version", "caller", "callee", "side", "outcome",
	"reason", "cohort", "roam_delay", "name", "action", "routers", "clock_skew", "shard_count", "descriptions",
	"caller_region", "callee_region", "caller_home", "callee_home", "region", "calls", "delay", "device", "state", "count",
}

// kindFields lists the fields of each kind of event that follow fieldTime and fieldEvent.
var kindFields = [...][]field{
	KindPhase:           {fieldName},
	KindFault:           {fieldAction, fieldRouters, fieldRegion},
	KindShard:           {fieldName, fieldClockSkew, fieldShardCount},
	KindLogin:           {fieldIdentity, fieldIncarnation, fieldDevice},
	KindRegisterAck:     {fieldIdentity, fieldIncarnation, fieldVersion, fieldDelay},
	KindPowerOff:        {fieldIdentity, fieldIncarnation},
	KindLogout:          {fieldIdentity, fieldIncarnation},
	KindCallStart:       {fieldCall, fieldCaller, fieldCallee, fieldIncarnation, fieldCohort, fieldCallerRegion, fieldCalleeRegion, fieldCallerHome, fieldCalleeHome},
	KindRing:            {fieldCall, fieldIdentity, fieldIncarnation, fieldVersion},
	KindRingback:        {fieldCall},
	KindOutcome:         {fieldCall, fieldOutcome, fieldReason},
	KindCalleeConnected: {fieldCall},
	KindHangup:          {fieldCall, fieldSide},
	KindCallEnd:         {fieldCall, fieldSide, fieldReason, fieldDescriptions},
	KindBindingLost:     {fieldIdentity},
	KindViolation:       {fieldName},
	KindReject:          {fieldCall},
	KindSuspend:         {fieldIdentity, fieldIncarnation},
	KindKilled:          {fieldIdentity, fieldIncarnation},
	KindWakeAbandoned:   {fieldIdentity, fieldIncarnation},
	KindWake:            {fieldIdentity, fieldIncarnation},
	KindPush:            {fieldIdentity, fieldCalls, fieldPushDelay},
	KindPushLost:        {fieldIdentity, fieldCalls, fieldPushDelay},
	KindMissed:          {fieldCall, fieldIdentity, fieldState},
	KindReportAck:       {fieldCall, fieldIdentity},
	KindReportsDropped:  {fieldIdentity, fieldDropCount},
	KindMeasurements:    {fieldName},
	KindTravel:          {fieldIdentity, fieldRegion},
}

// isOptional reports whether an event may omit the field.
func (f field) isOptional() bool {
	return f == fieldReason || f == fieldCohort || f == fieldDelay || f == fieldRouters || f == fieldShardCount || f == fieldDescriptions ||
		f == fieldDevice || f == fieldState || f.isRegion()
}

func (f field) isRegion() bool { return fieldCallerRegion <= f && f <= fieldRegion }

// getRegion returns the value of a field for which isRegion holds.
func (e *Event) getRegion(f field) *Region {
	return [...]*Region{&e.Regions[Caller], &e.Regions[Callee], &e.Homes[Caller], &e.Homes[Callee], &e.Region}[f-fieldCallerRegion]
}
