package registry

// admissionRecord holds the fields of Snapshot with which successive leaders keep the admission budget.
type admissionRecord struct {
	shard        *uint32
	hasLongLease bool
}

// applyCommand returns false if command does not concern the record.
func (a *admissionRecord) applyCommand(command *Command) bool {
	switch {
	case command.SetAdmissionShard != nil:
		a.shard = command.SetAdmissionShard
	case command.SetLongAdmissionLease != nil:
		a.hasLongLease = *command.SetLongAdmissionLease
	default:
		return false
	}
	return true
}

// GetAdmissionShard returns the shard that this one endorses for admissions, or 0 and false before the first record.
func (r *Registry) GetAdmissionShard() (shard uint32, isRecorded bool) {
	if r.admission.shard == nil {
		return 0, false
	}
	return *r.admission.shard, true
}

// HasLongAdmissionLease returns that field of [Snapshot].
func (r *Registry) HasLongAdmissionLease() bool { return r.admission.hasLongLease }
