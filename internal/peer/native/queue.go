package native

import "sync"

// taskQueue runs tasks in order on a goroutine that exists only while there is work.
type taskQueue struct {
	// loop, if not nil, replaces that goroutine.
	loop EventLoop

	mutex sync.Mutex
	// tasks starts with the running task.
	tasks []func()
}

func (q *taskQueue) post(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch q.tasks = append(q.tasks, task); {
	case len(q.tasks) > 1:
	case q.loop != nil:
		q.loop.Post(func() { q.runTasks(task) })
	default:
		go q.runTasks(task)
	}
}

// waitForTasks returns when every task posted so far has run.
func (q *taskQueue) waitForTasks() {
	finished := make(chan struct{})
	q.post(func() { close(finished) })
	<-finished
}

func (q *taskQueue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

func (q *taskQueue) runTasks(task func()) {
	for task != nil {
		task()
		q.mutex.Lock()
		q.tasks[0], task = nil, nil
		if q.tasks = q.tasks[1:]; len(q.tasks) > 0 {
			task = q.tasks[0]
		}
		q.mutex.Unlock()
	}
}
