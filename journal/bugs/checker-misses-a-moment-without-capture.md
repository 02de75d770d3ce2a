# A checker missed a moment without any capture
**Found by** seed 2917301131 of the simulator, at 4c152b40, where `Vigilant` failed for a blind spot of 10 ms in which no frame was lost.

**Cause.** The blind spot was right. Both ingresses of the tap had been told to stop. The writer's capture ended, and the standby's successor began its own 10 ms later, so nobody could know that nothing had passed.
The checker knew of a tap that had ended its source, and of a change of writers, but it ignores pauses under 0.3 s between the frames of such a change.

**Fix.** It also counts a gap as time away if an ingress began in it while no other capture ran, which the checker of counts already did. The cluster is unchanged.

**Test.** That seed, which held afterwards. It is not pinned, since any change of a timer redraws it.
