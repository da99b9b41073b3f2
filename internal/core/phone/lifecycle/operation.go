package lifecycle

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
)

type operationKind uint8

const (
	kindLogin operationKind = iota
	kindResume
	kindLogout
	kindSubscribe
	kindSuspend
)

// ResultHandler receives the result of an operation, exactly once. It must not call the Lifecycle.
type ResultHandler func(err error)

// Operation is a request of the application that waits for its result.
type Operation struct {
	kind         operationKind
	handleResult ResultHandler
	// hasJoined is set for a kindResume that only waits for the fence of an earlier login.
	hasJoined bool

	// The remaining fields belong to kindSubscribe and kindSuspend.
	subscription push.Subscription
	// followsRefusal is SavedState.IsSubscriptionRefused at the operation's start.
	followsRefusal bool
	phase          phase
	// deadline is when the application will give up, and timer when the phase ends. Either may be clock.Never.
	deadline, timer clock.Time
}

func (l *Lifecycle) addOperation(kind operationKind, handleResult ResultHandler) *Operation {
	operation := &Operation{kind: kind, handleResult: handleResult, deadline: clock.Never, timer: clock.Never}
	l.operations = append(l.operations, operation)
	return operation
}

// getErrorInState returns nil if the operation can still succeed once the phone has entered state.
func (o *Operation) getErrorInState(state State) error {
	switch {
	case o.kind == kindLogout && state != StateLoggingOut:
		return ErrLogoutAbandoned
	case o.kind == kindSuspend && o.phase == phaseSubmitted && state != StateSuspending:
		return ErrSuspendAbandoned
	case o.kind != kindLogout && (state == StateOffline || state == StateLoggingOut):
		return ErrNotOnline
	default:
		return nil
	}
}

// listOperations returns a copy of the operations that have one of kinds, or of all if there is none.
func (l *Lifecycle) listOperations(kinds ...operationKind) []*Operation {
	return slices.DeleteFunc(slices.Clone(l.operations), func(operation *Operation) bool {
		return len(kinds) > 0 && !slices.Contains(kinds, operation.kind)
	})
}

func (l *Lifecycle) hasOperation(kinds ...operationKind) bool {
	return len(l.listOperations(kinds...)) > 0
}

// removeOperation reports whether operation was in progress.
func (l *Lifecycle) removeOperation(operation *Operation) bool {
	index := slices.Index(l.operations, operation)
	if index >= 0 {
		l.operations = slices.Delete(l.operations, index, index+1)
	}
	return index >= 0
}

// finishOperation reports whether operation was in progress. The takeover ends with the last Login, whatever its result.
func (l *Lifecycle) finishOperation(now clock.Time, operation *Operation, err error) bool {
	if !l.removeOperation(operation) {
		return false
	}
	if operation.kind == kindLogin && !l.hasOperation(kindLogin) {
		l.withdrawTakeover(now)
	}
	operation.handleResult(err)
	return true
}

func (l *Lifecycle) finishOperations(now clock.Time, err error, kinds ...operationKind) {
	for _, operation := range l.listOperations(kinds...) {
		l.finishOperation(now, operation, err)
	}
}

// Cancel gives operation the result cause, unless it has one, and undoes what only that operation has requested. A logout and
// the upload of a subscription continue.
func (l *Lifecycle) Cancel(now clock.Time, operation *Operation, cause error) {
	switch {
	case !l.finishOperation(now, operation, cause):
	case operation.kind == kindSuspend && l.state == StateSuspending && !l.hasOperation(kindSuspend):
		l.startLogin(now)
	case (operation.kind == kindLogin || operation.kind == kindResume) && !l.hasOperation(kindLogin, kindResume):
		l.cancelLogin(now)
	}
}
