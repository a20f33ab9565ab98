package netem

// Post runs task on the scheduler goroutine, after the timers and deliveries of the current or next batch.
// It must not block. After Close, task gets a goroutine of its own, so that the peers can still stop.
func (s *Shaper) Post(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		go task()
	} else {
		s.tasks = append(s.tasks, task)
	}
}

// runTasks runs the posted tasks, and those that they post. It acquires the mutex itself, and keeps the memory of spare.
func (s *Shaper) runTasks(spare []func()) []func() {
	for {
		s.mutex.Lock()
		tasks := s.tasks
		s.tasks = spare[:0]
		s.mutex.Unlock()
		if len(tasks) == 0 {
			return tasks
		}
		for _, task := range tasks {
			task()
		}
		clear(tasks)
		spare = tasks
	}
}
