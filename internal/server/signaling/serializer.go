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

// lane bounds the queued calls of one kind of caller to its capacity.
type lane chan struct{}

type queuedCall struct {
	call func()
	lane lane
}

// post runs call now or queues it. It blocks only while the lane is full.
func (s *serializer) post(lane lane, call func()) {
	lane <- struct{}{}
	s.mutex.Lock()
	if s.isRunning {
		s.backlog = append(s.backlog, queuedCall{call, lane})
		s.mutex.Unlock()
		return
	}
	s.isRunning = true
	s.mutex.Unlock()
	call()
	<-lane
	if backlog := s.takeBacklog(); backlog != nil {
		go s.runBacklog(backlog)
	}
}

// postAndWait returns when call has run.
func (s *serializer) postAndWait(lane lane, call func()) {
	done := make(chan struct{})
	s.post(lane, func() {
		call()
		close(done)
	})
	<-done
}

func (s *serializer) runBacklog(backlog []queuedCall) {
	for ; backlog != nil; backlog = s.takeBacklog() {
		for _, queued := range backlog {
			queued.call()
			<-queued.lane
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
