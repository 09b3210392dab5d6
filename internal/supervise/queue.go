package supervise

// taskQueue runs asynchronous tasks in order, at most limit at a time. Its callers bound the
// number of tasks that wait.
type taskQueue struct {
	limit, runningCount int
	waiting             []func(finish func())
}

// add queues task, which must call finish once, and not before it returns.
func (q *taskQueue) add(task func(finish func())) {
	q.waiting = append(q.waiting, task)
	q.startTasks()
}

func (q *taskQueue) startTasks() {
	for q.runningCount < q.limit && len(q.waiting) > 0 {
		task := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(q.finishTask)
	}
}

func (q *taskQueue) finishTask() {
	q.runningCount--
	q.startTasks()
}
