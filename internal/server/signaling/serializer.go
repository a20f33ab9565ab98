package signaling

import "sync"

// serializer runs calls one at a time, in order, without making a caller wait
// for its turn. With a mutex, the peers' input would delay the goroutines of Raft
// and of the mesh; see journal/reconnection-storm.md.
type serializer struct {
	mutex     sync.Mutex // protects backlog and isRunning
	backlog   []queuedCall
	isRunning bool
}

// callSemaphore bounds the queued calls of one kind of caller to its capacity.
type callSemaphore chan struct{}

type queuedCall struct {
	call      func()
	semaphore callSemaphore
}

// post runs call now or queues it. It blocks only while the semaphore is full.
func (s *serializer) post(semaphore callSemaphore, call func()) {
	semaphore <- struct{}{}
	s.mutex.Lock()
	if s.isRunning {
		s.backlog = append(s.backlog, queuedCall{call, semaphore})
		s.mutex.Unlock()
		return
	}
	s.isRunning = true
	s.mutex.Unlock()
	call()
	<-semaphore
	if backlog := s.takeBacklog(); backlog != nil {
		go s.runBacklog(backlog)
	}
}

// postAndWait returns when call has run.
func (s *serializer) postAndWait(semaphore callSemaphore, call func()) {
	done := make(chan struct{})
	s.post(semaphore, func() {
		call()
		close(done)
	})
	<-done
}

func (s *serializer) runBacklog(backlog []queuedCall) {
	for ; backlog != nil; backlog = s.takeBacklog() {
		for _, queued := range backlog {
			queued.call()
			<-queued.semaphore
		}
	}
}

func (s *serializer) takeBacklog() []queuedCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.backlog
	s.backlog, s.isRunning = nil, backlog != nil
	return backlog
}
