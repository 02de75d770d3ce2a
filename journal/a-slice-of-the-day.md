# A slice of the day
## The question
Written before any machine was borrowed. At full size, [the day](where-the-time-goes.md) is late at its opening, in the cut, and at times with no fault. A run there costs 86 core-hours, and one machine has no links or disks for each node.
A thirteenth of the day on nine machines gives each the load that it has at full size: 2.5M flows on a worker node, and a keeper's share of the journal. Which of those delays come from one machine's work, and so show there too?
