/* Definitions that mirror_ring.pml and mirror_takeover.pml share. */

#define NO_FORK 1
#define NO_LOST_RECEIPT 2
#define TIMESTAMPS_INCREASE 4
#define CAN_RESUME 8
#define UNREACHABLE 16

/* A run that expects a violation sets PROPERTY, so that no other assertion can supply it. */
#ifndef PROPERTY
#define PROPERTY 31
#endif
#define CHECK(property, condition) assert((PROPERTY & (property)) == 0 || (condition))

/* Unlike select, this accepts any expression as maximum, and may precede a d_step. */
inline choose(variable, minimum, maximum) {
  variable = minimum;
  do
  :: variable < maximum -> variable++
  :: break
  od;
  skip
}
