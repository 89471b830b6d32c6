package gangpb

// Format returns "host NAME" or "user NAME", which identifies the holder.
func (h *CertificateHolder) Format() string {
	if h.GetIsHost() {
		return "host " + h.GetName()
	}
	return "user " + h.GetName()
}
