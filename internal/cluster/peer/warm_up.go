package peer

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// warmUpInterval also keeps the padding out of the way of a takeover that follows a start.
	warmUpInterval = 3 * time.Second
	// The padding is what warmUpRate, in bytes per second, keeps in flight.
	warmUpRate, maxPaddingBytes = 32 << 20, 4 << 20
)

// KeepWarm prepares an idle link for a burst, for as long as it is called regularly. It connects,
// and makes calls that the handler sees as empty messages. The first one is padded: on a new
// connection, TCP's windows need about five round trips to admit a megabyte.
func (l *Link) KeepWarm() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startSessionIfDue()
	s := l.session
	if s == nil || s.connection == nil || len(s.calls) > 0 || time.Since(s.receiveTime) < warmUpInterval {
		return
	}
	request := &emptypb.Empty{}
	if !s.isWarm {
		padding := make([]byte, min(int(s.dialDuration.Seconds()*warmUpRate), maxPaddingBytes))
		request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), padding))
		s.isWarm = true
	}
	if l.queueCall(request, pendingCall{deadline: time.Now().Add(keepaliveInterval), callback: func([]byte, error) {}}) == nil {
		s.flush()
	}
}
