package breaks

var named = []breakage{
	broken("a catch-up keeps the named siblings", "TestARecoveryDoesNotWaitForASiblingThatRetiredAfterACatchUp", "never happened: the recovery ends",
		edit{"protocol/catchup/enough.go", "r.forgetNamed()", ""}),
	broken("a clean restart keeps the named siblings", "TestARecoveryDoesNotWaitForASiblingThatRetiredAfterACleanRestart", "never happened: n2.0 votes",
		edit{"protocol/catchup/resume.go", "r.forgetNamed()", ""}),
	broken("an heir keeps the named siblings", "TestARecoveryDoesNotWaitForARetiredSiblingThatHandedTheShardBack", "never happened: the recovery ends",
		edit{"protocol/catchup/recover.go", "r.forgetNamed()", ""}),
	broken("a late answer names the siblings again", "TestARecoveryDoesNotWaitForARetiredSiblingThatALateAnswerNamed", "never happened: the recovery ends",
		edit{"protocol/catchup/leap.go", "if !r.Current() { // the last peer", "if true { // the last peer"}),
	broken("a retired node's last word makes it the last voter", "TestAWrongLayoutDoesNotBringARetiredNodeBack", "never happened: it takes itself for alone",
		edit{"protocol/catchup/copies.go", " || u.h.Succeeded(home, r.Replica)", ""}),
}
