# The limits of one deployment: 120,000 and 400,000 cameras

## A first look at 400,000

**The question, which one machine cannot answer.** What breaks first when 400,000 cameras enrol, start and take part in a round in one deployment? Their processes need 180 GB. The start, the control plane and the counts depend on the number of cameras and hardly on their frame rate, so 1 frame/s and about 300 cores suffice.
