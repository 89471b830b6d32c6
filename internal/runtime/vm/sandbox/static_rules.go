package sandbox

import "golang.org/x/net/bpf"

// listStaticRules returns the rules of Config.StaticSyscalls. The loader and all libraries are above 4 GiB.
func listStaticRules(numbers []int) (rules []rule) {
	for _, number := range numbers {
		rules = append(rules, allowInjected(number), notify(number, condition{instructionHighIndex, bpf.JumpEqual, 0}))
	}
	return rules
}
