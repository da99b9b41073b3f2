package node

// Task is the public-key operations that a waiting frame will probably need. It has its own copy of their inputs, so
// another goroutine may run it while the core works. A core behaves the same with and without its results.
type Task interface {
	// Run computes the results.
	Run()
	// Erase overwrites the inputs and the results.
	Erase()
}

// TaskSource is a Core whose frames may need public-key operations: a lighthouse.
type TaskSource interface {
	// NewTask returns the Task for a frame that has just arrived, or nil. It changes no state of the protocol, and not frame.Payload.
	NewTask(frame Frame) Task
}
